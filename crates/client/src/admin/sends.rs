//! Sends that need an operator, timers, and paused handlers.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use twinrun_proto::admin::{
    AdminAnswer, Intervention, InterventionRecord, ParkedSend, SendAction, ShardAsk, TimerInfo,
};
use twinrun_proto::lists::List;
use twinrun_proto::names::check_handler_name;
use twinrun_proto::quota::SendQuota;
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::view::Change;
use twinrun_proto::{Entity, Name, Sealed};

use super::effects::{map, shown};
use super::{Admin, Cursor, Listing, free_text, rfc3339};
use crate::Error;

#[derive(Clone, Debug, Serialize)]
pub struct SendReport {
    pub id: String,
    /// `from`, `to` and `handler` are `None` for a range of sends whose `state` is `lost`.
    pub from: Option<Entity>,
    pub to: Option<Entity>,
    pub handler: Option<Name>,
    /// Null for a bounce, an outcome or a repair.
    pub input: Box<RawValue>,
    pub state: &'static str,
    pub reason: String,
    pub since: String,
    /// Set if the send may have paid. It is then bounced only with this in the note.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark: Option<String>,
    /// Who gave the order, if `state` is `bounced`, `discarded` or `retried`.
    #[serde(flatten)]
    pub signature: Option<Signature>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Signature {
    pub by: String,
    pub note: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct TimerReport {
    pub due: String,
    pub from: Entity,
    pub to: Entity,
    pub handler: Name,
    pub input: Box<RawValue>,
}

impl Admin {
    pub async fn parked_sends(
        &self,
        cursor: Cursor,
        limit: u32,
    ) -> Result<Listing<SendReport>, Error> {
        self.list(List::ParkedSends, cursor, limit, |answer| match answer {
            AdminAnswer::ParkedSends(page) => Ok(map(page, SendReport::parked)),
            other => Err(other.into()),
        })
        .await
    }

    /// The sends that operators have bounced, discarded or retried.
    pub async fn handled_sends(
        &self,
        cursor: Cursor,
        limit: u32,
    ) -> Result<Listing<SendReport>, Error> {
        self.list(List::Interventions, cursor, limit, |answer| match answer {
            AdminAnswer::Interventions(page) => Ok(map(page, SendReport::handled)),
            other => Err(other.into()),
        })
        .await
    }

    /// Each shard's timers come in the order in which they are due.
    pub async fn timers(&self, cursor: Cursor, limit: u32) -> Result<Listing<TimerReport>, Error> {
        let report = |TimerInfo { due, from, to, handler, input }| TimerReport {
            due: rfc3339(due),
            from,
            to,
            handler,
            input: shown(&input),
        };
        self.list(List::Timers, cursor, limit, |answer| match answer {
            AdminAnswer::Timers(page) => Ok(map(page, report)),
            other => Err(other.into()),
        })
        .await
    }

    /// Bounces, discards or retries a send that its receiver has queued. A repeat succeeds.
    pub async fn intervene(
        &self,
        id: SendId,
        action: SendAction,
        Signature { by, note }: Signature,
    ) -> Result<(), Error> {
        let (note, by) = (free_text(&note)?, free_text(&by)?);
        let missing = || Error::NotFound(format!("no shard has the send {id} in its queue"));
        // A shard's root never changes, so only a shard that this view lacks needs the directory.
        let receiver = match self.view().await?.slots.range_of(id.stream.to) {
            Some(known) => known,
            None => {
                self.directory_view().await?.slots.range_of(id.stream.to).ok_or_else(missing)?
            }
        };
        let order = ShardAsk::Intervene(Sealed::new(Intervention { id, action, by, note }));
        self.ask_family(receiver.root, order).await?.map(drop).ok_or_else(missing)
    }

    pub async fn send_quota(&self) -> Result<SendQuota, Error> {
        Ok(self.directory_view().await?.added.send_quota)
    }

    /// Returns once every shard has logged it.
    pub async fn set_send_quota(&self, quota: SendQuota) -> Result<(), Error> {
        self.change(Change::SetSendQuota(quota.checked().map_err(Error::bad_request)?)).await
    }

    /// `name` is `type/handler`. A pause of a name that the workers lack is kept, and gives `NotFound`.
    pub async fn pause_handler(&self, name: &str, is_paused: bool) -> Result<(), Error> {
        check_handler_name(name)?;
        self.change(Change::PauseHandler { name: name.into(), is_paused }).await?;
        if is_paused {
            self.check_changed_name(("handler", name), |catalog| &catalog.handler_names).await?;
        }
        Ok(())
    }
}

impl SendReport {
    fn parked(ParkedSend { id, send, reason, since, mark }: ParkedSend) -> Self {
        let input = send.as_ref().and_then(PendingSend::input).map(shown).unwrap_or_default();
        let (state, from, to, handler) = match send {
            Some(send) => ("parked", Some(send.from), Some(send.to), Some(send.handler)),
            None => ("lost", None, None, None),
        };
        let (id, since) = (id.to_string(), rfc3339(since));
        let mark = mark.map(|mark| mark.to_string());
        Self { id, from, to, handler, input, state, reason, since, mark, signature: None }
    }

    fn handled(InterventionRecord { order, send, reason, at }: InterventionRecord) -> Self {
        let Intervention { id, action, by, note } = order;
        let state = match action {
            SendAction::Bounce => "bounced",
            SendAction::Discard => "discarded",
            SendAction::Retry => "retried",
        };
        let signature = Some(Signature { by, note });
        Self {
            state,
            signature,
            ..Self::parked(ParkedSend { id, send, reason, since: at, mark: None })
        }
    }
}
