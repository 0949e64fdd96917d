//! The life of an effect: issued, claimed, reported on, judged, and told to its entity.
//!
//! Each claim is one *attempt*. Three rules keep an entity's books true to its service's:
//!
//! - An effect is claimed only while every earlier attempt is proven not to have performed it, or
//!   within the window of the declaration of deduplication under which it was first sent.
//! - It is performed as soon as any attempt's answer says so, however late that comes.
//! - It is refused only once *every* attempt is proven not to have performed it. A refusal may come
//!   from a layer in front of the service, and so says nothing about the other attempts.
//!
//! Answers are opaque here. A crew judges them one at a time, by running the handler that is to
//! hear the outcome: a decisive answer ends in that handler's commit, and any other in a [`Ruling`].
//!
//! The table of what each event does in each stage is in `docs/reference/services.md`, and `tests/stages.rs`
//! checks every cell.

mod backoffs;
mod checks;
mod claims;
mod decided;
mod discards;
mod holds;
mod inherited;
mod lookups;
mod old_calls;
mod recovery;
mod settlement;
#[cfg(test)]
mod tests;
mod timing;
mod unbooked;

use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{
    ClaimReport, Effect, EffectKey, Fate, Findings, News, Notice, Ruling, Setback, Token, Unsent,
};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::tape::Observed;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{BuildId, Name, NodeId, codec};

pub use self::checks::{check_closing, check_settlement, no_such_effect};
pub use self::holds::Withdrawn;
use self::timing::{
    LONGEST_RETRY_AFTER, LONGEST_UNREADABLE_PAUSE, PERSISTENT_ATTEMPTS, RECLAIM, RESEND,
};
use crate::admitted::Admitted;
use crate::context::{Context, Halt, ensure};
use crate::entry::EffectStep;
use crate::output::{AttemptResult, Note};
use crate::rows::{DecidedEffect, EffectExtra, EffectRow, EffectStage, Received, Stage};
use crate::sends::Outbox;

/// Changes effects and holds. Handlers hear of an effect by sends to their own entity.
pub struct Effects<'a, 'e> {
    pub cx: &'a mut Context<'e>,
    pub outbox: &'a mut Outbox,
}

/// Whether a changed effect's row is still needed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Row {
    Keep,
    Close,
}

impl Effects<'_, '_> {
    /// Returns its key, and whether that is in doubt, so that it will never be sent.
    fn issue(
        &mut self,
        by: &Admitted,
        build: BuildId,
        effect: Effect,
        stage: Stage,
    ) -> Result<(EffectKey, bool), Damaged> {
        // Of the root, so that a retry has the same key after a split or a restore.
        let root = by.subject.entity.slot(self.cx.entry.shape.shards).root;
        let key = EffectKey::new(root, by.subject.id.id, effect.ordinal).salted(self.cx.entry.salt);
        let issuer = (by.entity(), by.subject.idempotency_key().map(Name::from));
        let mut row = EffectRow::new(key, issuer, effect, stage, self.cx.entry.at);
        row.origin.build = Some(build).filter(|_| !self.replays_earlier_release());
        let cause = by.cause(self.cx.entry.version);
        row.cause = cause.map(|it| it.after_acting().text(by.subject.entity.name));
        if let Some(DecidedEffect { key, issued, .. }) = self.take_decided(by, &row)? {
            return self.store_decided(EffectRow { key, issued, ..row }).map(|()| (key, true));
        }
        self.mark_as_checked(&mut row);
        self.stop_if_key_is_in_doubt(by, &mut row)?;
        let is_in_doubt = row.is_stopped;
        self.allow_lookups(&mut row);
        if row.stage == Stage::Inline {
            self.resume_backoff(&mut row)?;
        }
        let mut slot = self.cx.tables.open(&key)?;
        slot.row.get_or_insert(row);
        self.cx.tables.save(&slot);
        self.cx.output.note(Note::Effect(key));
        Ok((key, is_in_doubt))
    }

    /// `end` is given each invocation that a step withdraws, before the next row is written.
    pub fn take_steps(
        &mut self,
        time: WitnessedTime,
        steps: Vec<EffectStep>,
        mut end: impl FnMut(&mut Self, Withdrawn) -> Result<(), Damaged>,
    ) -> Result<(), Halt> {
        let now = time.get().ok_or(Halt::Void("a time that two machines do not bear out"))?;
        let is_damaged = |step: &_| matches!(step, EffectStep::Report(it) if !it.is_intact());
        ensure(!steps.iter().any(is_damaged), "a report on a claim fails its seal")?;
        for step in steps {
            let (EffectStep::Report(ClaimReport { key, .. })
            | EffectStep::Claim { key, .. }
            | EffectStep::DeclaredClaim { key, .. }
            | EffectStep::GiveUp(key)
            | EffectStep::LookUp(key)
            | EffectStep::TimeOut(key)) = step;
            self.change_effect(key, |this, row| {
                row.witnessed = now;
                match step {
                    EffectStep::Claim { token, deduplication, .. }
                        if this.cx.entry.version < Version::NAMED_DECLARATIONS =>
                    {
                        this.claim_as_earlier_release(row, token, deduplication)?
                    }
                    EffectStep::Claim { token, .. } => this.claim(row, token, None)?,
                    EffectStep::DeclaredClaim { token, declaration, .. } => {
                        this.claim(row, token, Some(declaration))?
                    }
                    EffectStep::Report(report) => this.take_report(row, report),
                    EffectStep::GiveUp(_) if row.wants_claim() => this.stop_sending(row),
                    EffectStep::TimeOut(_) => {
                        if let Some(withdrawn) = this.time_out(row)? {
                            return end(this, withdrawn).map(|()| Row::Close);
                        }
                    }
                    EffectStep::GiveUp(_) => {}
                    EffectStep::LookUp(_) => this.look_up(row)?,
                }
                Ok(Row::Keep)
            })?;
        }
        Ok(())
    }

    /// A report ends or shortens a claim, so it is safe at any time. The row keeps the time that it has.
    pub fn take_undated_report(&mut self, report: ClaimReport) -> Result<(), Halt> {
        ensure(report.is_intact(), "a report on a claim fails its seal")?;
        Ok(self.change_effect(report.key, |this, row| {
            this.take_report(row, report);
            Ok(Row::Keep)
        })?)
    }

    fn take_report(&mut self, row: &mut EffectRow, report: ClaimReport) {
        // Only the shard with the row says so. After a split, the other half may have yet to hear it.
        if report.fate.is_final() {
            self.cx.output.note(Note::Reported(report.token));
        }
        if row.is_news(&report) {
            if matches!(report.fate, Fate::SenderLost | Fate::Unanswered { .. }) {
                self.list_as_unheard(row);
            }
            self.record_fate(row, report.token, report.fate);
        }
    }

    /// Entries that earlier releases logged must give the rows that they gave then.
    fn replays_earlier_release(&self) -> bool {
        self.cx.entry.version < Version::GUARDED_SETTLEMENTS
    }

    /// An outcome handler's copies have judged an answer, and found nothing to tell the handler.
    pub fn ruled(&mut self, key: EffectKey, ruling: Ruling) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            this.record_ruling(row, ruling);
            Ok(Row::Keep)
        })
    }

    /// Issues a commit's effects, and applies what its handler found of earlier ones.
    #[inline]
    pub fn committed(
        &mut self,
        by: &Admitted,
        build: BuildId,
        effects_and_findings: Option<Box<(Vec<Effect>, Findings)>>,
    ) -> Result<(), Damaged> {
        let was_told =
            by.hold.is_some() || by.subject.purpose().and_then(Purpose::effect).is_some();
        if effects_and_findings.is_none() && !was_told {
            return Ok(());
        }
        let (effects, findings) = effects_and_findings.map(|it| *it).unwrap_or_default();
        for effect in effects {
            self.issue(by, build, effect, Stage::Open)?;
        }
        self.apply_findings(by, &findings)
    }

    /// A handler has committed, so its entity now reflects all that it was told about effects.
    fn apply_findings(&mut self, admitted: &Admitted, findings: &Findings) -> Result<(), Damaged> {
        for (ordinal, key) in self.end_suspension(admitted)? {
            self.change_effect(key, |this, row| Ok(this.heard(row, findings.performed(ordinal))))?;
        }
        let performed = findings.performed(Findings::NOTIFIED);
        match admitted.subject.purpose() {
            Some(Purpose::Outcome(key)) => self.change_effect(key, |this, row| {
                if row.stage == Stage::Open {
                    return Ok(this.heard(row, performed));
                }
                row.end_telling();
                // A call that an earlier release began has told the entity after all.
                row.extras.remove(|it| *it == EffectExtra::Discarded);
                this.compare_told(row, performed);
                Ok(Row::Keep)
            })?,
            Some(Purpose::Repair(key)) => self.change_effect(key, |this, row| {
                this.release_entity(row)?;
                if row.stage == Stage::Orphaned {
                    return Ok(this.heard(row, performed));
                }
                // The repair was posted before the settlement, so the entity has yet to hear that.
                if performed.is_none() && !this.replays_earlier_release() {
                    this.tell_settlement(row)?;
                }
                Ok(Row::Keep)
            })?,
            _ => {}
        }
        for &(id, performed) in &findings.settled {
            let entity = &admitted.entity();
            let key = EffectKey { shard: entity.shard(self.cx.entry.shape.shards), id };
            self.settle_from_handler(entity, key, performed)?;
        }
        Ok(())
    }

    /// Every change to an effect passes through here. It does nothing to one that is closed.
    fn change_effect(
        &mut self,
        key: EffectKey,
        change: impl FnOnce(&mut Self, &mut EffectRow) -> Result<Row, Damaged>,
    ) -> Result<(), Damaged> {
        let mut slot = self.cx.tables.open(&key)?;
        if let Some(row) = &mut slot.row {
            self.end_lookups_if_recovered(row);
            self.mark_if_discarded(row);
        }
        if let Some(row) = &mut slot.row
            && (change(self, row)? == Row::Close || self.advance_effect(row)? == Row::Close)
        {
            slot.row = None;
        }
        self.cx.tables.save(&slot);
        self.cx.output.note(Note::Effect(key));
        Ok(())
    }

    /// Takes whatever step the row is now ready for.
    fn advance_effect(&mut self, row: &mut EffectRow) -> Result<Row, Damaged> {
        if row.is_judging {
            return Ok(Row::Keep);
        }
        self.apply_deferred_settlement(row)?;
        match row.stage {
            // Its answers wait to be compared with its settlement, as judging one now could run the handler.
            Stage::Open if row.is_discarded() => {}
            Stage::Open | Stage::Inline => self.seek_outcome(row)?,
            Stage::Settled(_) | Stage::Unheard(_) => return self.compare_with_settlement(row),
            Stage::InlineUnknown | Stage::Orphaned | Stage::Conflict(_) => {}
        }
        Ok(Row::Keep)
    }

    fn seek_outcome(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        if !row.may_have_happened() {
            // This also reopens an unknown effect whose lost sender came back with its token unused.
            (row.is_stopped, row.first_sent, row.inconclusive) = (false, None, None);
            row.answers.extend(row.refusal.take());
        }
        match (start_judging(row), &row.stage) {
            (Some((answer, is_sole)), Stage::Inline) => {
                self.tell_suspended(row, Observed::Attempt { answer, is_sole })
            }
            (Some((answer, is_sole)), _) => {
                self.notify_outcome(row, News::answered(answer, is_sole))
            }
            (None, Stage::Inline) if row.is_stopped && !row.is_busy() => self.tell_unknown(row),
            (None, _) => Ok(()),
        }
    }

    fn record_fate(&mut self, row: &mut EffectRow, token: Token, fate: Fate) {
        let at = row.claims.iter().position(|it| it.token == token).expect("the report is news");
        let (sender, was_on_time) = (token.worker, row.claims[at].progress == EffectStage::Sending);
        let failed = AttemptResult::Failed { is_repeat: row.attempts > 1 };
        if fate.is_final() {
            row.claims.remove(at);
        }
        match fate {
            Fate::InFlight => {}
            Fate::Overdue => {
                row.claims[at].progress = EffectStage::Overdue;
                row.detail = "there was no answer within the timeout".into();
                self.note_attempt(row, sender, failed);
            }
            Fate::SenderLost => {
                row.claims[at].progress = EffectStage::SenderLost;
                row.detail = "its worker's process has ended".into();
            }
            Fate::Answered(answer) => {
                if !was_on_time {
                    self.cx.output.note(Note::Notable(row.key, "an effect is answered late"));
                }
                row.answers.push(Received { sender, answer });
            }
            Fate::Unsent(unsent) => {
                row.attempts = row.attempts.saturating_sub(1);
                back_off(row, RECLAIM);
                match unsent {
                    Unsent::HandedBack | Unsent::Corrupted => {}
                    Unsent::Expired => row.detail = "its claim expired before it was sent".into(),
                    // This is no failure of the service, whose other effects must not be slowed.
                    Unsent::Unreadable(why) => {
                        row.detail = why;
                        let age = row.witnessed - row.issued;
                        back_off(row, (age / 2).min(LONGEST_UNREADABLE_PAUSE));
                    }
                    Unsent::Unreachable(why) => {
                        row.detail = why;
                        self.note_attempt(row, sender, AttemptResult::Failed { is_repeat: false });
                    }
                }
            }
            Fate::Unanswered { why, setback } => {
                row.detail = why;
                self.record_setback(row, setback);
                if was_on_time {
                    self.note_attempt(row, sender, result_of(setback, row));
                }
            }
        }
    }

    /// Records what the answer that was being judged proves, when it does not decide the effect.
    fn record_ruling(&mut self, row: &mut EffectRow, ruling: Ruling) {
        let Some(received) = finish_judging(row) else { return };
        let sender = received.sender;
        let (result, detail) = match ruling {
            Ruling::Performed => {
                self.confirm_performed(row);
                return self.note_attempt(row, sender, AttemptResult::Succeeded);
            }
            Ruling::Refused => {
                row.refusal = Some(received);
                self.stop_sending(row);
                (
                    AttemptResult::Refused,
                    "one attempt was refused, and another may have been performed",
                )
            }
            Ruling::TryLater(pause) => {
                back_off(row, resend_pause(row).max(pause));
                (AttemptResult::Busy(pause), "the service asked for it to be sent later")
            }
            Ruling::Inconclusive(setback) => {
                // The service may still perform it, as behind a gateway that has given up.
                self.list_as_unheard(row);
                row.inconclusive = (row.stage == Stage::Inline).then_some(received.answer);
                self.record_setback(row, setback);
                (result_of(setback, row), "the service's answer proves nothing")
            }
        };
        row.detail = detail.into();
        self.note_attempt(row, sender, result);
    }

    /// An attempt has ended, and may have performed the effect.
    fn record_setback(&mut self, row: &mut EffectRow, setback: Setback) {
        row.maybe_performed = true;
        match setback {
            Setback::Persistent | Setback::PersistentWithPause(_)
                if row.attempts >= PERSISTENT_ATTEMPTS =>
            {
                self.stop_sending(row)
            }
            Setback::Busy(pause) | Setback::PersistentWithPause(pause) => {
                back_off(row, resend_pause(row).max(pause))
            }
            Setback::Transient | Setback::Persistent => back_off(row, resend_pause(row)),
            Setback::Unreadable | Setback::Accepted => self.stop_sending(row),
        }
        if let Some(lookups) = row.lookups_mut() {
            lookups.is_routine = setback == Setback::Accepted;
        }
    }

    /// The handler that owned this effect has committed on `performed`, or on an unknown outcome.
    fn heard(&mut self, row: &mut EffectRow, performed: Option<bool>) -> Row {
        let Some(performed) = performed else {
            self.record_ruling(row, Ruling::Inconclusive(Setback::Unreadable));
            row.stage = Stage::Open;
            return Row::Keep;
        };
        if let Some(Received { sender, .. }) = finish_judging(row) {
            let result = if performed { AttemptResult::Succeeded } else { AttemptResult::Refused };
            self.note_attempt(row, sender, result);
        }
        match row.deferred.take().filter(|settlement| settlement.performed != performed) {
            None => {
                // An earlier attempt may have stalled. Its worker must hang up, or its request would
                // stay open at the service and count towards no limit.
                row.claims.iter().for_each(|it| self.cx.output.note(Note::Reported(it.token)));
                Row::Close
            }
            Some(settlement) => {
                let why = "the entity acted on the service's answer, and a handler says otherwise";
                self.list_conflict(row, settlement, why);
                Row::Keep
            }
        }
    }

    fn stop_sending(&mut self, row: &mut EffectRow) {
        if !std::mem::replace(&mut row.is_stopped, true) && row.may_have_happened() {
            self.cx.output.note(Note::Notable(row.key, "an effect's outcome is unknown"));
        }
    }

    /// Invokes one of the effect's handlers, and returns the position of that send.
    fn notify(
        &mut self,
        row: &EffectRow,
        handler: Name,
        purpose: Purpose,
        news: News,
    ) -> Result<u64, Damaged> {
        let body = codec::encode(&Notice { memo: row.effect.memo.clone(), news });
        self.post_to_entity(row, handler, purpose, body)
    }

    fn post_to_entity(
        &mut self,
        row: &EffectRow,
        handler: Name,
        purpose: Purpose,
        body: bytes::Bytes,
    ) -> Result<u64, Damaged> {
        let cause = self.cause_for_handler(row);
        let (from, to, bounce, is_direct) = (row.entity.clone(), row.entity.clone(), None, false);
        let send = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct };
        Ok(self.outbox.post(self.cx, &send)?.position)
    }

    fn notify_outcome(&mut self, row: &EffectRow, news: News) -> Result<(), Damaged> {
        self.notify(row, row.effect.on_outcome.clone(), Purpose::Outcome(row.key), news).map(drop)
    }

    fn note_attempt(&mut self, row: &EffectRow, sender: NodeId, result: AttemptResult) {
        self.cx.output.note(Note::Attempted {
            service: row.effect.service.clone(),
            sender,
            result,
        });
    }
}

/// The oldest answer, and whether its attempt is the only one that can have performed the effect.
/// No claim is granted while it is judged, so a sole attempt stays so.
fn start_judging(row: &mut EffectRow) -> Option<(bytes::Bytes, bool)> {
    let answer = row.answers.first()?.answer.clone();
    row.is_judging = true;
    Some((answer, !row.maybe_performed && row.claims.is_empty() && row.answers.len() == 1))
}

fn finish_judging(row: &mut EffectRow) -> Option<Received> {
    std::mem::take(&mut row.is_judging).then(|| row.answers.remove(0))
}

/// What an attempt that did not decide its effect shows of the service.
fn result_of(setback: Setback, row: &EffectRow) -> AttemptResult {
    match setback {
        Setback::Busy(pause) | Setback::PersistentWithPause(pause) => AttemptResult::Busy(pause),
        Setback::Accepted => AttemptResult::Succeeded,
        _ => AttemptResult::Failed { is_repeat: row.attempts > 1 },
    }
}

/// A pause that the service asked for is never shortened by another attempt's.
fn back_off(row: &mut EffectRow, pause: Duration) {
    row.not_before = row.not_before.max(row.witnessed + pause.min(LONGEST_RETRY_AFTER));
}

fn resend_pause(row: &EffectRow) -> Duration {
    RESEND.pause(row.attempts.saturating_sub(1))
}
