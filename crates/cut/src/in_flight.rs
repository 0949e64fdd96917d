//! The sends that have left their senders in a cut, and that their receivers have not ended.

use bytes::Bytes;
use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_keeper::image::{Content, Queued, Unacknowledged};
use twinrun_proto::commits::Cause;
use twinrun_proto::request::{Bounce, Purpose};
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::{Entity, Name, codec};
use twinrun_shard::rows::{Timer, TimerName};

use crate::cut::{Cut, SendStage};
use crate::parts::is_listed;

/// Passed through as text, so that no number is rounded.
pub struct Json(pub Bytes);

impl Serialize for Json {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let text: &RawValue = serde_json::from_slice(&self.0).map_err(serde::ser::Error::custom)?;
        text.serialize(serializer)
    }
}

#[derive(Serialize)]
pub struct SendInFlight {
    pub kind: &'static str,
    pub from: Entity,
    pub to: Entity,
    pub handler: Name,
    pub input: Option<Json>,
    pub effect: Option<String>,
    pub declined: bool,
    pub parked: Option<String>,
    pub token: Option<Name>,
}

impl Cut {
    /// Those that one row holds.
    pub fn sends_in(&self, content: Content) -> anyhow::Result<Vec<SendInFlight>> {
        let is_called_off =
            |send: &_| TimerName::of_send(send).is_some_and(|it| self.is_called_off(&it));
        match content {
            Content::Batch(Unacknowledged { batch, parked, .. }) => {
                let untaken = |send: Result<(SendId, _), _>| {
                    let (SendId { stream, position }, send) = send?;
                    match self.progress((stream.from, stream.to), position) {
                        SendStage::Taken => Ok(None),
                        _ if is_called_off(&send) => Ok(None),
                        progress => describe(send, progress == SendStage::Declined, parked.clone()),
                    }
                };
                batch.sends().filter_map(|send| untaken(send).transpose()).collect()
            }
            Content::Queued(queued) if !is_called_off(&queued.send) => {
                describe_queued(*queued).map(Vec::from_iter)
            }
            _ => Ok(Vec::new()),
        }
    }
}

pub(crate) fn describe_queued(queued: Queued) -> anyhow::Result<Option<SendInFlight>> {
    describe(queued.send, false, queued.parked.map(|it| it.reason))
}

/// For an export that lists no timers. It would otherwise lack what a delayed send carries.
/// An entity's timer to itself can carry money like any other.
pub(crate) fn describe_delayed(timer: Timer) -> anyhow::Result<Option<SendInFlight>> {
    describe(timer.into_send(), false, None)
}

fn describe(
    send: PendingSend,
    declined: bool,
    parked: Option<String>,
) -> anyhow::Result<Option<SendInFlight>> {
    let PendingSend { from, to, handler, body, purpose, cause, .. } = send;
    let (kind, input, effect) = match purpose {
        _ if !is_listed(purpose, parked.is_some()) => return Ok(None),
        Purpose::Plain | Purpose::Bouncing | Purpose::Timer(_) | Purpose::Posting => {
            ("send", Some(body), None)
        }
        Purpose::Bounce => ("bounce", Some(codec::decode::<Bounce>(&body)?.body), None),
        Purpose::Outcome(key) => ("outcome", None, Some(key.to_string())),
        Purpose::Repair(key) => ("repair", None, Some(key.to_string())),
        Purpose::Lookup(key) => ("lookup", None, Some(key.to_string())),
        Purpose::Hosted | Purpose::Loan => ("part", None, None),
    };
    let input = input.map(Json);
    Ok(Some(SendInFlight {
        kind,
        from,
        to,
        handler,
        input,
        effect,
        declined,
        parked,
        token: token_in(&cause),
    }))
}

pub fn token_in(cause: &Option<Name>) -> Option<Name> {
    cause.as_deref().and_then(Cause::token_in).map(Name::from)
}
