//! Passes each statement and note of a proven entry to the part that owns it.

use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{End, EntryProof, Proven};
use twinrun_proto::{Seal, prefetch};
use twinrun_shard::sends::SendNote;
use twinrun_shard::{AnyStatement, Lost, Note, Tables};

use super::{Leader, answers};
use crate::env::Env;
use crate::out::Out;

/// What a proven entry gave rise to.
pub struct Proofs {
    pub statements: Vec<AnyStatement>,
    /// Of each statement, as they were made when the entry was applied.
    pub seals: Vec<Seal>,
    pub proof: EntryProof,
    pub notes: Vec<Note>,
}

impl Leader {
    /// Sends the replies, batches, receipts and claims of a proven entry to whoever waits for them.
    pub fn act_on(
        &mut self,
        env: &Env,
        proofs: Proofs,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.core.proposal.note_proven(out);
        self.waits.note_proven(self.core.proposal.proven(), &mut self.core.budget);
        self.admission.reads.note_proven(
            env.now.moment,
            self.core.proposal.proven(),
            &mut self.core.budget,
        );
        self.sends.release_answers(&self.core.proposal);
        self.prefetch_closing(&proofs);
        for (statement, seal) in proofs.statements.into_iter().zip(proofs.seals) {
            self.let_out(env, statement, seal, &proofs.proof, tables, out)?;
        }
        self.sends.replies.finish_entry(&proofs.proof, out);
        for note in proofs.notes {
            self.note(env, note, tables, out)?;
        }
        self.sends.flush(out);
        Ok(())
    }

    fn prefetch_closing(&self, Proofs { statements, notes, .. }: &Proofs) {
        let calls = statements.iter().filter_map(|statement| {
            let AnyStatement::Concluded(call) = statement else { return None };
            if let End::Committed { result, .. } = &call.conclusion.end {
                prefetch(&result[..]);
            }
            Some(call.id)
        });
        let sends = notes.iter().filter_map(|note| match note {
            Note::Send(SendNote::Ended(send)) => Some(send.invocation()),
            _ => None,
        });
        self.core.queues.prefetch_open(calls.chain(sends));
    }

    fn let_out(
        &mut self,
        env: &Env,
        statement: AnyStatement,
        seal: Seal,
        entry: &EntryProof,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let Self { core, sends, effects, splitter, .. } = self;
        let (cx, proof) = (&mut core.context(env, tables, out), entry.of(seal));
        match statement {
            AnyStatement::Concluded(outcome) => {
                answers::conclude(cx, outcome, seal, sends, splitter)
            }
            AnyStatement::Answer(answer) => answers::give(cx, answer, seal, sends)?,
            AnyStatement::Refused { id, why, message } => {
                cx.out.counters.refused += 1;
                cx.turn_away(id, &Reply::refused(why, message.clone()), message);
            }
            AnyStatement::Batch(statement) => sends.offer(cx, Proven { statement, proof }, seal),
            AnyStatement::Receipt(statement) => {
                sends.give_receipt(Proven { statement, proof }, seal, cx.out)
            }
            AnyStatement::Report(report) => sends.report(env, Proven { statement: *report, proof }),
            AnyStatement::Claim(statement) => effects.let_out(cx, Proven { statement, proof }),
            AnyStatement::View(view) => cx.out.publish_view((*view).into(), seal),
            AnyStatement::Charter(charter) => {
                sends.outbox.stop_withholding(cx.tables, cx.proposal)?;
                splitter.note_charter(Proven { statement: *charter, proof });
            }
        }
        Ok(())
    }

    fn note(
        &mut self,
        env: &Env,
        note: Note,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let Self { core, sends, effects, splitter, background, sharing, .. } = self;
        let cx = &mut core.context(env, tables, out);
        match note {
            Note::Send(note) => sends.note(cx, note, |entity| splitter.note_invocation(entity))?,
            Note::TimerSet(due) => background.timers.note_set(due),
            Note::DistantTimerSet(due) => background.timers.note_distant(due),
            Note::DistantTimerCancelled => background.sweeper.note_cancelled(cx.now()),
            Note::TimerFired => background.timers.note_fired(),
            Note::SplitCancelled => sends.outbox.stop_withholding(cx.tables, cx.proposal)?,
            Note::Cleared(child, attempt) => splitter.note_cleared(child, attempt),
            Note::Stranded(child) => splitter.note_stranded(cx.now(), child),
            Note::Wake(entity) => cx.queues.wake(entity),
            Note::Effect(key) => effects.review(env, key, cx.tables)?,
            Note::Notable(effect, what) => tracing::warn!(%effect, "{what}"),
            Note::Lost(Lost::Sends(loss)) => tracing::error!(loss, "sends are lost"),
            Note::Lost(Lost::RowsOfSplit) => {
                let shard = cx.proposal.shard;
                tracing::warn!(%shard, "rows of a split are lost, and must come again")
            }
            Note::Reported(token) => effects.claims.note_reported(token),
            Note::Attempted { service, sender, result } => {
                effects.note_attempt(cx, service, sender, result)
            }
            Note::Deleted(..) => {}
            Note::Unconfirmed(send) => sharing.note_unconfirmed(send),
            Note::CallSearch => cx.queues.loans.follow_search(cx.tables)?,
            Note::SlotsConfirmed => cx.queues.loans.confirm_slots(),
            Note::Withdrawn { id, reason } => cx.turn_away_for_now(id, reason),
        }
        Ok(())
    }
}
