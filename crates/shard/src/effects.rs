//! The life of an effect: issued, claimed, accounted for, and told to its entity or an operator.
//!
//! At most once rests on one rule. A claim is granted only to an effect that is
//! [`Delivery::Unclaimed`], and an effect returns there only on the claiming worker's sealed word
//! that it destroyed the token unused, or if the operator says that its service deduplicates.

use bytes::Bytes;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{
    Account, Claim, Effect, EffectKey, Fate, News, Notice, Ruling, Settlement, Token, Unsent,
};
use twinrun_proto::request::Purpose;
use twinrun_proto::tape::Observed;
use twinrun_proto::{Name, codec};

use super::apply::{Applying, Halt, ensure};
use super::rows::{Delivery, EffectRow, Stage};
use super::turns::Admitted;
use super::{Note, Said};

/// Whether a changed effect's row is still needed.
type Keep = bool;

const INCONCLUSIVE: &str = "the service's answer proves nothing";
const RESTORED: &str = "it was open in the backup that this cluster was restored from";

impl Applying<'_> {
    pub fn issue(
        &mut self,
        by: &Admitted,
        effect: Effect,
        stage: Stage,
    ) -> Result<EffectKey, Damaged> {
        let key = EffectKey::new(self.shard, by.id, effect.ordinal);
        let mut slot = self.tables.open(&key)?;
        slot.row.get_or_insert(EffectRow {
            key,
            entity: by.subject.entity.clone(),
            idempotency_key: by.subject.idempotency_key().cloned(),
            effect,
            inline: stage == Stage::Inline,
            issued: self.at,
            delivery: Delivery::Unclaimed,
            stage,
            claim: None,
            unfenced: Vec::new(),
            first_sent: None,
            resent: false,
            answer_told: false,
            repair: None,
            detail: String::new(),
        });
        self.tables.save(&slot);
        self.notes.push(Note::Effect(key));
        Ok(key)
    }

    pub fn claim(&mut self, key: EffectKey, token: Token) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            if row.delivery == Delivery::Unclaimed {
                row.delivery = Delivery::Claimed;
                row.claim = Some(token);
                row.unfenced.push(token);
                row.first_sent = row.first_sent.filter(|_| row.resent).or(Some(this.at));
                let Effect { service, request, timeout, trace, .. } = row.effect.clone();
                let entity = row.entity.clone();
                this.say(Said::Claim(Claim {
                    token,
                    key,
                    service,
                    request,
                    timeout,
                    entity,
                    trace,
                }));
            }
            Ok(true)
        })
    }

    pub fn account(&mut self, account: Account, deduplicates: Option<Name>) -> Result<(), Halt> {
        ensure(account.is_intact(), "an effect's account fails its seal")?;
        let Account { token, key, fate, .. } = account;
        let is_final = !matches!(fate, Fate::InFlight | Fate::Unknown { fenced: false, .. });
        if is_final {
            self.notes.push(Note::Accounted(token));
        }
        Ok(self.change_effect(key, |this, row| {
            if is_final {
                row.unfenced.retain(|unfenced| *unfenced != token);
            }
            let is_awaited = matches!(row.delivery, Delivery::Claimed | Delivery::Doubtful);
            if row.claim != Some(token) || !is_awaited {
                return Ok(true);
            }
            match fate {
                Fate::InFlight => {}
                Fate::Answered(answer) => this.answered(row, answer)?,
                Fate::Unsent(unsent) => this.unsent(row, unsent),
                Fate::Unknown { .. } if row.delivery == Delivery::Doubtful => {}
                Fate::Unknown { why, .. } if deduplicates.as_ref() == Some(&row.effect.service) => {
                    this.notes
                        .push(Note::Notable(key, "an effect is resent to a deduplicating service"));
                    (row.delivery, row.resent, row.detail) = (Delivery::Unclaimed, true, why);
                    this.note_service(row, false);
                }
                Fate::Unknown { why, .. } => this.doubt(row, why)?,
            }
            Ok(true)
        })?)
    }

    pub fn give_up(&mut self, key: EffectKey, why: String) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| match (&row.delivery, &row.stage) {
            (Delivery::Unclaimed, _) if row.resent => this.doubt(row, why).map(|()| true),
            (Delivery::Unclaimed, Stage::Inline) => {
                this.tell_suspended(row, Observed::NotSent(why)).map(|told| !told)
            }
            _ => Ok(true),
        })
    }

    /// The cluster that was backed up may since have sent this effect, and none of its workers will
    /// ever account for it here.
    pub fn restored(&mut self, key: EffectKey) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            (row.claim, row.unfenced) = (None, Vec::new());
            match row.delivery {
                Delivery::Answered(_) | Delivery::Doubtful => {}
                _ if matches!(row.stage, Stage::Open | Stage::Inline) => {
                    this.doubt(row, RESTORED.into())?;
                }
                _ => row.delivery = Delivery::Doubtful,
            }
            Ok(true)
        })
    }

    /// An operator suspects that the cluster which was backed up has performed this effect.
    pub fn withhold(&mut self, key: EffectKey) -> Result<AdminAnswer, Damaged> {
        let mut answer = AdminAnswer::NotFound("no effect with this key is open".into());
        self.change_effect(key, |_, row| {
            if (&row.stage, &row.delivery, row.resent)
                == (&Stage::Open, &Delivery::Unclaimed, false)
            {
                // With its claim goes the chance that a repeated account reopens it.
                (row.stage, row.delivery, row.claim) = (Stage::Unknown, Delivery::Doubtful, None);
                row.detail = "an operator withheld it".into();
            }
            answer = match row.stage {
                Stage::Unknown => AdminAnswer::Done,
                _ => AdminAnswer::Refused("this effect is inline, or may have been sent".into()),
            };
            Ok(true)
        })?;
        Ok(answer)
    }

    pub fn settle(
        &mut self,
        key: EffectKey,
        settlement: Settlement,
    ) -> Result<AdminAnswer, Damaged> {
        let performed = settlement.performed;
        let row = self.tables.get(&key)?;
        if let Some(answer) = check_settlement(row.as_ref(), performed) {
            // Settling an orphan again, with a new note, frees its entity from a repair that cannot run.
            if let (AdminAnswer::Done, Some(row)) = (&answer, row)
                && matches!(&row.stage, Stage::Settled(first) if first.note != settlement.note)
            {
                self.let_go_of_entity(&row)?;
            }
            return Ok(answer);
        }
        self.notes.push(Note::Notable(key, "an effect is settled"));
        self.change_effect(key, |this, row| {
            match std::mem::replace(&mut row.stage, Stage::Settled(settlement)) {
                Stage::Unknown => this.notify_outcome(row, News::Settled { performed })?,
                // The money is gone, so the repair goes before anything that could spend it again.
                Stage::Orphaned if row.repair.is_some() && performed => {
                    this.retry_parked(&row.entity)
                }
                Stage::Orphaned => {
                    row.repair = None;
                    this.let_go_of_entity(row)?;
                }
                // The outcome handler has had its one turn. This records that someone has looked.
                _ => {}
            }
            Ok(true)
        })?;
        Ok(AdminAnswer::Done)
    }

    /// The outcome handler has committed, or its copies have ruled that it has nothing to do.
    pub fn notified(&mut self, key: EffectKey, ruling: Option<Ruling>) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| match (&row.stage, ruling) {
            (Stage::Notifying, _) => Ok(this.weigh_answer(row, ruling.is_none())),
            (Stage::Settled(settlement), Some(Ruling::ContradictsSettlement)) => {
                this.notes.push(Note::Notable(key, "a late answer contradicts a settlement"));
                row.stage = Stage::Conflict(settlement.clone());
                row.detail = "the service's late answer contradicts the settlement".into();
                Ok(true)
            }
            _ => Ok(true),
        })
    }

    /// The inline or repair handler that owned this effect has committed.
    pub fn release(&mut self, row: &mut EffectRow, doubted: bool) -> Result<Keep, Damaged> {
        match row.delivery.clone() {
            Delivery::Answered(_) if row.answer_told => return Ok(self.weigh_answer(row, !doubted)),
            Delivery::Answered(late) => {
                row.stage = Stage::Notifying;
                self.notify_outcome(row, News::Answered(late))?;
            }
            _ => row.stage = Stage::Unknown,
        }
        Ok(true)
    }

    /// Invokes one of the effect's handlers, and returns the position of that send.
    pub fn notify(
        &mut self,
        row: &EffectRow,
        handler: Name,
        purpose: Purpose,
        news: News,
    ) -> Result<u64, Damaged> {
        let notice = codec::encode(&Notice { memo: row.effect.memo.clone(), news });
        let cause = row.idempotency_key.clone();
        Ok(self.post_to_self(&row.entity, (handler, notice), purpose, cause)?.position)
    }

    /// Does nothing to an effect that is already closed.
    pub fn change_effect(
        &mut self,
        key: EffectKey,
        change: impl FnOnce(&mut Self, &mut EffectRow) -> Result<Keep, Damaged>,
    ) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&key)?;
        if let Some(row) = &mut slot.row
            && !change(self, row)?
        {
            slot.row = None;
        }
        self.tables.save(&slot);
        self.notes.push(Note::Effect(key));
        Ok(())
    }

    fn answered(&mut self, row: &mut EffectRow, answer: Bytes) -> Result<(), Damaged> {
        if row.delivery == Delivery::Doubtful {
            self.notes.push(Note::Notable(row.key, "an effect is answered late"));
        }
        row.delivery = Delivery::Answered(answer.clone());
        match &row.stage {
            Stage::Open | Stage::Unknown => {
                row.stage = Stage::Notifying;
                self.notify_outcome(row, News::Answered(answer))?;
            }
            Stage::Inline => {
                row.answer_told = self.tell_suspended(row, Observed::Answer(answer))?
            }
            Stage::Settled(Settlement { performed, .. }) => {
                let news = News::AnsweredAfterSettlement { answer, performed: *performed };
                self.notify_outcome(row, news)?;
            }
            // An orphan's late answer is passed on once its repair handler has committed.
            Stage::Orphaned | Stage::Notifying | Stage::Conflict(_) => {}
        }
        Ok(())
    }

    fn unsent(&mut self, row: &mut EffectRow, unsent: Unsent) {
        // A worker that was given up for lost may still come back with its token.
        if row.stage == Stage::Unknown && !row.resent {
            (row.stage, row.delivery) = (Stage::Open, Delivery::Claimed);
        }
        if let Stage::Settled(settlement @ Settlement { performed: true, .. }) = &row.stage
            && !row.resent
        {
            self.notes.push(Note::Notable(row.key, "an unsent effect contradicts a settlement"));
            row.stage = Stage::Conflict(settlement.clone());
            row.detail = "it was settled as performed, and its worker never sent it".into();
            return;
        }
        if row.delivery == Delivery::Claimed {
            row.delivery = Delivery::Unclaimed;
        }
        if let Unsent::Unreachable(why) = unsent {
            row.detail = why;
            self.note_service(row, false);
        }
    }

    fn doubt(&mut self, row: &mut EffectRow, why: String) -> Result<(), Damaged> {
        self.notes.push(Note::Notable(row.key, "an effect's outcome is unknown"));
        match row.stage {
            Stage::Inline => _ = self.tell_suspended(row, Observed::NoAnswer(why.clone()))?,
            _ => row.stage = Stage::Unknown,
        }
        (row.delivery, row.detail) = (Delivery::Doubtful, why);
        self.note_service(row, false);
        Ok(())
    }

    /// An effect whose answer was conclusive is closed.
    fn weigh_answer(&mut self, row: &mut EffectRow, conclusive: bool) -> Keep {
        self.note_service(row, conclusive);
        if !conclusive {
            (row.stage, row.detail) = (Stage::Unknown, INCONCLUSIVE.into());
        }
        !conclusive
    }

    fn notify_outcome(&mut self, row: &EffectRow, news: News) -> Result<(), Damaged> {
        self.notify(row, row.effect.on_outcome.clone(), Purpose::Outcome(row.key), news).map(drop)
    }

    fn note_service(&mut self, row: &EffectRow, well: bool) {
        self.notes.push(Note::Service { name: row.effect.service.clone(), well });
    }
}

/// The answer to a settlement that would change nothing, or `None` if it may go ahead.
pub fn check_settlement(row: Option<&EffectRow>, performed: bool) -> Option<AdminAnswer> {
    let refuse = |why: &str| Some(AdminAnswer::Refused(why.into()));
    let Some(row) = row else {
        return Some(AdminAnswer::NotFound("no effect with this key is open or settled".into()));
    };
    match &row.stage {
        Stage::Settled(earlier) if earlier.performed == performed => Some(AdminAnswer::Done),
        Stage::Settled(_) => refuse("this effect is already settled the other way"),
        Stage::Open | Stage::Inline | Stage::Notifying => {
            refuse("this effect is still pending, and only one in doubt can be settled")
        }
        _ if !performed && !row.unfenced.is_empty() => refuse(
            "the worker that claimed this effect may still send it; \
             wait until that process has given up, or stop it",
        ),
        Stage::Unknown | Stage::Orphaned | Stage::Conflict(_) => None,
    }
}
