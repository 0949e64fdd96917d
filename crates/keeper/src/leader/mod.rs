//! What a shard's leader does beyond replication: it turns requests into log items, and acts on proofs.
//!
//! Nothing here is durable. A leader is built from the store when it takes office and dropped when
//! it resigns, and whoever waited on it asks the next one. This module only routes between the parts:
//!
//! | Module | Job |
//! | --- | --- |
//! | `budget` | Says how much work of each class may be in hand, and whose. |
//! | `admission` | Checks clients' calls, and answers repeats. `arrivals` has their keys looked up, and `key_expiry` says which are too old. |
//! | `waiting_calls` | Starts new calls, has a burst wait, and refuses an overload. |
//! | `queues` | Keeps the open invocations, and starts each entity's runs. |
//! | `endings` | Turns what comes back from a crew into log items. |
//! | `proposal` | Gathers log items into entries. `until_proven` holds the answers that wait for one. |
//! | `sends` | Streams to and from other shards, and the replies that wait for them. |
//! | `effects`, `timers`, `splitter` | Claims effects, fires timers, and leads a split. |
//! | `fences` | Stops the writes of a build that is being withdrawn. |
//! | `eraser` | Finds and erases the rows of deleted entities. |
//! | `policies` | Says which pauses, declarations, builds and quarantines the other parts follow. |
//! | `operator` | Answers an operator's questions and commands. `feed_watchers` holds those that wait for a commit, `names` serves listings of entities, and `censuses` counts them. |
//! | `audit` | Records a forced recovery or a restore. `questions` has every other operator's change recorded. |
//! | `timing` | Every timeout, with its reason. |

mod admission;
mod arrivals;
mod arriving;
mod audit;
mod budget;
mod censuses;
mod effects;
mod endings;
mod eraser;
mod expiry_time;
mod feed_watchers;
mod fences;
mod history_upkeep;
mod invocation;
mod key_expiry;
mod listing;
mod names;
mod observation;
mod operator;
mod padded_keys;
mod policies;
mod proposal;
mod questions;
mod queues;
#[cfg(test)]
mod rig;
mod sends;
mod splitter;
mod takeover;
#[cfg(test)]
mod tests;
mod time_marks;
mod timers;
mod timing;
mod until_proven;
mod waiting_calls;

use std::collections::VecDeque;

use twinrun_proto::activity::CallResult;
use twinrun_proto::admin::{ServiceQueue, ShardAsk};
use twinrun_proto::archive::Archived;
use twinrun_proto::audit::Operation;
use twinrun_proto::audit::Sender;
use twinrun_proto::client::{Leadership, Reply};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::ClaimReport;
use twinrun_proto::proof::{Concluded, End, EntryProof, Proven};
use twinrun_proto::stream::Epoch;
use twinrun_proto::view::{Change, View};
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Moment, Name, NodeId, Seal, ShardId, codec, prefetch};
use twinrun_scheduler::{Ended, Scheduler};
use twinrun_shard::entry::{EntryWriter, Item};
use twinrun_shard::rows::SearchedKey;
use twinrun_shard::sends::SendNote;
use twinrun_shard::{Answer, AnyStatement, Applied, AttemptResult, Lost, Note, Tables};

use self::admission::Admission;
pub use self::admission::EntityAsk;
use self::budget::{Budget, Class, SendBacklog};
use self::censuses::Censuses;
pub use self::effects::Backlog;
use self::effects::Effects;
use self::endings::{Endings, Waits};
use self::eraser::Eraser;
use self::feed_watchers::FeedWatchers;
use self::fences::Fences;
use self::history_upkeep::HistoryUpkeep;
use self::names::NameScans;
use self::policies::ShardPolicies;
use self::proposal::Proposal;
pub use self::queues::Suspensions;
use self::queues::{Queues, RunId, turn_away};
use self::sends::{Inbox, Owed, Sends};
use self::splitter::{Splitter, Surroundings};
use self::takeover::Takeover;
use self::time_marks::TimeMarks;
use self::timers::Timers;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;
use crate::peer::SplitReport;
use crate::peer::effects::EffectMessage;
use crate::peer::streams::Envelope;

/// What a proven entry gave rise to.
pub struct Proofs {
    pub statements: Vec<AnyStatement>,
    /// Of each statement, as they were made when the entry was applied.
    pub seals: Vec<Seal>,
    pub proof: EntryProof,
    pub notes: Vec<Note>,
}

pub struct Leader {
    admission: Admission,
    budget: Budget,
    queues: Queues,
    waits: Waits,
    proposal: Proposal,
    sends: Sends,
    effects: Effects,
    policies: ShardPolicies,
    fences: Fences,
    timers: Timers,
    time_marks: TimeMarks,
    eraser: Eraser,
    takeover: Takeover,
    splitter: Splitter,
    feed_watchers: FeedWatchers,
    name_scans: NameScans,
    censuses: Censuses,
    history: HistoryUpkeep,
    /// For the directory: a keeper waits for an entry that states the view.
    must_restate_view: bool,
}

/// Has the directory state its view. It takes this one only if it has none, or has just lost commits.
/// A recovery's plan has then given this lane the newest view of its roll call. One that the lane has
/// only heard of may be from a rehearsal's disk, which an operator has set aside since.
fn publication(env: &Env) -> Item {
    Item::Publish(Box::new(View::clone(&env.view)), env.view_seal)
}

impl Leader {
    pub fn into_backlog(self) -> Backlog {
        self.effects.claims.into_backlog()
    }

    /// `suspensions` must have been read to their end.
    pub fn take_office(
        env: &Env,
        (shard, term, epoch): (ShardId, u64, Epoch),
        suspensions: Suspensions,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<Self, Damaged> {
        let (now, mut budget) = (env.now.moment, Budget::new(&env.config.tuning));
        let mut proposal = Proposal::new(shard, term);
        if shard == ShardId::DIRECTORY {
            proposal.push(publication(env));
        }
        let mut leader = Self {
            admission: Admission::load(env, tables)?,
            queues: Queues::load(env, tables, (shard, term), &mut budget, suspensions)?,
            budget,
            waits: Waits::default(),
            sends: Sends::load(env, epoch, tables, &mut proposal)?,
            effects: Effects::load(env, (shard, term), tables)?,
            policies: ShardPolicies::load(tables)?,
            fences: Fences::load(tables)?,
            timers: Timers::new(),
            time_marks: TimeMarks::load(now + env.config.tuning.first_time_mark, tables)?,
            eraser: Eraser::default(),
            takeover: Takeover::load(tables)?,
            splitter: Splitter::load(now, shard, tables)?,
            feed_watchers: FeedWatchers::default(),
            name_scans: NameScans::default(),
            censuses: Censuses::default(),
            history: HistoryUpkeep::default(),
            must_restate_view: false,
            proposal,
        };
        leader.follow_policies(env);
        tracing::info!(%shard, term, "a leader takes office");
        out.counters.elections += 1;
        out.announce(Leadership { shard, term, leader: env.config.node });
        Ok(leader)
    }

    /// Must come before a new leader's first poll. Its log has been through so many forced recoveries.
    /// If this replica got the order for the last, its feed was `proven` that far by then.
    pub fn note_recoveries(
        &mut self,
        env: &Env,
        (recoveries, proven): (u64, Option<twinrun_proto::commits::FeedPosition>),
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        if self.proposal.shard == ShardId::DIRECTORY {
            return Ok(());
        }
        self.queues.loans.follow_search(tables)?;
        if tables.has_new_recovery(recoveries)? {
            if let Some(end) = proven
                && tables.get(&twinrun_shard::rows::ReachedKey)?.is_none()
            {
                // The items below count the lost time from it.
                self.proposal.push_first(Item::ProvenUntil(twinrun_proto::Sealed::new(end)), 0);
            }
            if recoveries > tables.get(&SearchedKey)?.unwrap_or_default() {
                self.queues.loans.await_search(&mut self.proposal);
                self.admission.expiry.note_recovery();
            }
            self.proposal.push(Item::Recovered { shards: env.view.started_shards() });
            if let Some(staying) = self.splitter.staying_slots(&env.view) {
                // It must come before any batch is stated again.
                self.proposal.push_first(Item::Disown(twinrun_proto::Sealed::new(staying)), 0);
            }
        }
        Ok(())
    }

    /// What operators are shown. It includes calls that have waited long, or a hang would look idle.
    pub fn unanswered(&self) -> usize {
        (self.budget.in_use(Class::Call) + self.budget.aside(Class::Call)).count
    }

    pub fn are_calls_paused(&self) -> bool {
        self.queues.loans.are_calls_paused()
    }

    pub fn stopped_handlers(&self) -> Vec<Name> {
        self.budget.brake.multipliers.stopped().cloned().collect()
    }

    pub fn load(&self) -> u32 {
        self.budget.load.per_second()
    }

    pub fn is_busy(&self) -> bool {
        self.queues.open.len() > 0 || !self.sends.replies.is_empty()
    }

    /// Whether a split has changed the shard's slots. This leader's queues are then of no use, and it
    /// must make way for a new term.
    pub fn is_outdated(&mut self, tables: &mut Tables) -> Result<bool, Damaged> {
        self.splitter.is_outdated(tables)
    }

    pub fn service_queues(&self, env: &Env) -> Vec<ServiceQueue> {
        self.effects.claims.status(env.now.moment, &self.effects.view)
    }

    pub fn handle_call(
        &mut self,
        env: &Env,
        (asker, ask): (Asker, EntityAsk),
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        if !self.splitter.owns(ask.entity()) {
            out.reply(asker, Reply::Moving);
            return Ok(());
        }
        self.admission.handle(
            env,
            (asker, ask),
            tables,
            (&mut self.queues, &mut self.budget, &mut self.proposal),
            out,
        )
    }

    /// Comes before an operator's change is handled.
    pub fn audit(&mut self, asker: Asker, operation: Option<Operation>) {
        operation.into_iter().for_each(|it| self.proposal.questions.audit(asker, it));
    }

    /// For a leader that has just taken office.
    pub fn record_interruptions(
        &mut self,
        env: &Env,
        recovered_by: Option<twinrun_proto::TokenId>,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        audit::record_interruptions(env, recovered_by, tables, &mut self.proposal)
    }

    pub fn handle_operator(
        &mut self,
        env: &Env,
        (asker, ask, Sender { token, nonce }): (Asker, ShardAsk, Sender),
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        // A pause must not wait for a handover. A child can log it only once it has its slots.
        if tables.layout()?.owned.is_some()
            && let ShardAsk::LogPolicies(sealed) = ask
        {
            self.policies.log(env, (asker, token, sealed), &mut self.proposal, out);
            self.admission.expiry.proposed_keep_s = self.policies.logged_keep_keys_s();
            self.follow_policies(env);
            return Ok(());
        }
        if tables.layout()?.owned.is_some()
            && let ShardAsk::Fence(sealed) = ask
        {
            self.fences.log(env, (asker, sealed), &mut self.proposal, out);
            return Ok(());
        }
        if !matches!(ask, ShardAsk::CatchUp) && self.splitter.is_handing_over(&env.view) {
            out.reply(asker, Reply::Moving);
            return Ok(());
        }
        operator::handle(
            env,
            (asker, ask, nonce),
            tables,
            (&self.effects, &mut self.queues, &mut self.proposal),
            (&mut self.feed_watchers, &mut self.name_scans, &mut self.censuses),
            out,
        )
    }

    pub fn note_archived(&mut self, archived: Archived) {
        self.effects.claims.archive.note_archived(self.proposal.term, archived);
    }

    /// The claims that it holds would be in doubt if their workers stopped before the next leader came.
    pub fn withdraw_held_claims(&mut self) {
        self.effects.claims.archive.close_until_next_cut();
    }

    pub fn restate_view(&mut self) {
        self.must_restate_view = true;
    }

    pub fn handle_change(&mut self, env: &Env, asker: Asker, change: Change, out: &mut Out) {
        if self.proposal.questions.admit(env, asker, 0, out) {
            let bytes = codec::with_encoded(&change, <[u8]>::len);
            self.proposal.push_sized(Item::Change(Box::new(change)), bytes);
        }
    }

    /// Makes [`Leader::handle_ended`] quicker for these.
    pub fn prefetch_ended(&self, ended: &[Ended]) {
        let runs = ended.iter().filter(|it| matches!(it, Ended::Run(_))).map(Ended::ticket);
        self.queues.prefetch_runs(runs.filter(|it| it.shard == self.proposal.shard).map(RunId::of));
    }

    pub fn handle_ended(
        &mut self,
        env: &Env,
        ended: Ended,
        scheduler: &mut Scheduler,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.endings(env, scheduler, out).handle(ended)
    }

    /// `from` leads the shard that has sent the message.
    pub fn handle_stream(
        &mut self,
        env: &Env,
        from: NodeId,
        envelope: Envelope,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let parts = (&mut self.queues, &mut self.budget, &mut self.proposal);
        self.sends.handle(env, (from, envelope), tables, parts, out)
    }

    pub fn handle_split_report(&mut self, env: &Env, report: SplitReport, out: &mut Out) {
        self.splitter.handle_report(env, report, &mut self.proposal, out);
    }

    pub fn handle_new_leader(&mut self, shard: ShardId, out: &mut Out) {
        self.sends.handle_new_leader(shard, &mut self.proposal, out);
    }

    pub fn handle_claim_report(
        &mut self,
        env: &Env,
        report: (NodeId, ClaimReport),
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        let Self { effects, proposal, .. } = self;
        effects::handle_claim_report(env, report, effects, scheduler, tables, proposal)
    }

    pub fn handle_effect_message(
        &mut self,
        env: &Env,
        from: (NodeId, bool),
        message: EffectMessage,
        out: &mut Out,
    ) {
        self.effects.handle_message(env, from, message, out);
    }

    /// Admits the calls that have arrived, and acts on what has become due. The slow sweeps
    /// rely on the heartbeat to wake the lane.
    pub fn poll(
        &mut self,
        env: &Env,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let now = env.now.moment;
        if std::mem::take(&mut self.must_restate_view) {
            self.proposal.push(publication(env));
        }
        self.follow_policies(env);
        scheduler.follow(self.proposal.shard, self.policies.overriding.as_ref());
        self.policies.offer_lost(env, out);
        self.takeover.poll(env, tables, &mut self.proposal)?;
        self.history.poll(
            env,
            scheduler,
            self.queues.view.retention,
            tables,
            &mut self.proposal,
        )?;
        for id in self.queues.set_slow_work_aside(now, scheduler, &mut self.budget) {
            let message = "too many calls wait for entities that are held or slow";
            let reply = Reply::Unavailable { message: message.into() };
            out.counters.unavailable += 1;
            turn_away(id, (&reply, message.into()), self.parts(), out);
        }
        let Sends { inbox, outbox, .. } = &self.sends;
        let backlog = || SendBacklog {
            effects: self.effects.claims.count(),
            ..inbox.backlog() + outbox.backlog() + SendBacklog::of(self.timers.backlog(), 0)
        };
        if self.budget.poll(now, backlog) {
            self.sends.warn_senders(out);
        }
        self.admission.poll(
            env,
            (scheduler, tables),
            (&mut self.queues, &mut self.budget, &mut self.proposal),
            out,
        )?;
        self.endings(env, scheduler, out).poll()?;
        self.sends.poll(
            env,
            tables,
            (&mut self.queues, &mut self.budget, &mut self.proposal),
            out,
        )?;
        self.queues.poll_loans(env, tables, (&mut self.budget, &mut self.proposal), out)?;
        self.queues.loans.stepped.drain(..).for_each(|to| self.splitter.note_step_of_loan(&to));
        let (view, tuning) = (&env.view, &env.config.tuning);
        let threads = env.config.router.lanes().len();
        let may_have_lost_handover = self.queues.loans.may_have_lost_handover();
        let it = Surroundings { now, view, tuning, threads, may_have_lost_handover };
        // An unproven view may be a rehearsal's, with splits and policies that nobody ordered here.
        if env.view_trust.is_trusted() {
            if !self.takeover.is_awaited {
                self.splitter.poll(
                    &it,
                    tables,
                    (&mut self.sends.outbox, &mut self.proposal, out),
                )?;
            }
            self.effects.follow_rows(env, tables)?;
            self.effects.poll(env, scheduler, &mut self.proposal, out);
        }
        self.feed_watchers.poll(now, tables, out)?;
        self.name_scans.drop_abandoned(now);
        self.censuses.drop_abandoned(now);
        self.eraser.poll(env, scheduler, tables, &mut self.proposal)?;
        self.time_marks.poll(env, &mut self.proposal);
        if let Some(time) = env.witnessed.filter(|_| !self.is_work_held(env)) {
            self.timers.note_lead(time, || scheduler.lead_of(time.at, env.now));
            self.timers.poll(time, tables, &mut self.proposal)?;
        }
        Ok(())
    }

    /// Whether a restore has yet to mark the open work, or a recovery may have taken this shard back to
    /// before a handover. The child has then run the sends and timers of its entities, and what they sent
    /// from here would be credits with no debit.
    fn is_work_held(&self, env: &Env) -> bool {
        self.takeover.is_awaited
            || self.splitter.is_salvage_due()
            || self.queues.loans.may_have_lost_handover() && !self.splitter.is_sure_of_slots(env)
    }

    /// What is to be logged, each entry with roughly its size.
    pub fn take_entries(&mut self) -> Vec<(EntryWriter, usize)> {
        if self.splitter.is_ending() {
            // Whoever waits for these asks the next leader.
            drop(self.proposal.take());
            return Vec::new();
        }
        self.splitter.close(&mut self.proposal);
        self.proposal.take()
    }

    /// Announces newly logged sends, and hands the scheduler a run for each entity that is ready.
    /// Every entry that was taken must have been applied to `tables`.
    pub fn dispatch(
        &mut self,
        env: &Env,
        unproven: &VecDeque<Applied>,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.sends.announce(unproven, out);
        if !self.is_work_held(env) {
            self.queues.dispatch(env, &mut self.budget, scheduler, tables)?;
        }
        for call in std::mem::take(&mut self.queues.paused_calls) {
            let reply = (&waiting_calls::handler_is_paused(), String::new());
            turn_away(call, reply, self.parts(), out);
        }
        for lookup in std::mem::take(&mut self.queues.called_off_lookups) {
            let reason = "its effect is no longer looked up";
            let reply = Reply::Unavailable { message: reason.into() };
            turn_away(lookup, (&reply, reason.into()), self.parts(), out);
        }
        Ok(())
    }

    pub fn next_wake(&self, env: &Env) -> Moment {
        let (now, may_work) = (env.now.moment, !self.is_work_held(env));
        let by_queues =
            if may_work { self.queues.next_wake(now, &self.budget) } else { Moment::NEVER };
        if by_queues <= now
            || self.admission.has_ready(env, &self.queues, &self.budget)
            || self.sends.replies.can_recall(env, &self.proposal)
        {
            return now;
        }
        let timers = env.witnessed.filter(|_| may_work).and_then(|time| self.timers.wait(time));
        let split =
            if self.takeover.is_awaited { Moment::NEVER } else { self.splitter.next_wake() };
        let by_view = self.effects.next_wake(env).min(split);
        let wakes = [
            by_queues,
            self.waits.next_wake(now, &self.budget),
            self.proposal.next_wake(now),
            self.queues.loans.next_wake(now),
            self.sends.next_wake(now),
            self.eraser.next_wake(),
            self.budget.brake.next_wake(),
            if env.view_trust.is_trusted() { by_view } else { Moment::NEVER },
        ];
        wakes.into_iter().fold(timers.map_or(Moment::NEVER, |wait| now + wait), Moment::min)
    }

    /// Sends the replies, batches, receipts and claims of a proven entry to whoever waits for them.
    pub fn act_on(
        &mut self,
        env: &Env,
        proofs: Proofs,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.proposal.note_proven(out);
        self.waits.note_proven(self.proposal.proven(), &mut self.budget);
        self.sends.release_answers(&self.proposal);
        self.prefetch_closing(&proofs);
        for sealed in proofs.statements.into_iter().zip(proofs.seals) {
            self.let_out(env, sealed, &proofs.proof, tables, out)?;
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
        self.queues.prefetch_open(calls.chain(sends));
    }

    fn let_out(
        &mut self,
        env: &Env,
        (statement, seal): (AnyStatement, Seal),
        entry: &EntryProof,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let (now, sends, proof) = (env.now.moment, &mut self.sends, entry.of(seal));
        match statement {
            AnyStatement::Concluded(statement) => self.conclude(now, (statement, seal), out),
            AnyStatement::Refused { id, why, message } => {
                out.counters.refused += 1;
                let reply = Reply::refused(why, message.clone());
                turn_away(id, (&reply, message), self.parts(), out);
            }
            AnyStatement::Batch(statement) => {
                sends.offer(now, Proven { statement, proof }, seal, &mut self.proposal)
            }
            AnyStatement::Receipt(statement) => {
                sends.give_receipt(Proven { statement, proof }, seal, out)
            }
            AnyStatement::Report(report) => sends.report(env, Proven { statement: *report, proof }),
            AnyStatement::Claim(statement) => {
                let Effects { claims, view, .. } = &mut self.effects;
                if let Some(claim) = claims.hold(now, view, Proven { statement, proof }) {
                    out.send_to_worker(claim.statement.token.worker, ToWorker::Claim(claim));
                }
            }
            AnyStatement::View(view) => out.publish_view((*view).into(), seal),
            AnyStatement::Charter(charter) => {
                sends.outbox.stop_withholding(tables, &mut self.proposal)?;
                self.splitter.note_charter(Proven { statement: *charter, proof });
            }
            AnyStatement::Answer(answer) => {
                let Some((asker, held)) = self.proposal.questions.pop() else { return Ok(()) };
                match answer {
                    Answer::Reading(statement) => sends.replies.answer_read(asker, statement, seal),
                    Answer::Readings(statement) => {
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::Listed(statement) => {
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::Unused(statement) => {
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::Underway(statement) => {
                        self.proposal.note_answer_about(statement.id);
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::Expired(statement) => {
                        self.proposal.note_answer_about(statement.key.id);
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::Taken(statement) => {
                        self.proposal.note_answer_about(statement.id);
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::Barred(statement) => {
                        self.proposal.note_answer_about(statement.id);
                        sends.replies.answer(asker.call(), &statement, seal)
                    }
                    Answer::OutOfReach(id) => {
                        self.proposal.note_answer_about(id);
                        out.reply(asker, questions::out_of_reach())
                    }
                    Answer::Lost(id) => {
                        self.proposal.note_answer_about(id);
                        out.reply(asker, questions::lost())
                    }
                    Answer::NoRepeat(_) => out.reply(asker, questions::still_running()),
                    Answer::Admin(answer) => out.reply_admin(asker, *held.unwrap_or(answer)),
                    Answer::Concluded(entity, date, statement) => {
                        self.proposal.note_answer_about(statement.id);
                        let owed = Owed {
                            outcome: (statement, seal),
                            entity,
                            date,
                            askers: [asker].into(),
                        };
                        sends.repeat(now, owed, tables, out)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn conclude(&mut self, now: Moment, outcome: (Concluded, Seal), out: &mut Out) {
        let Some(mut invocation) = self.queues.close(outcome.0.id) else { return };
        if !invocation.is_suspended() {
            self.budget.load.note_finished(now - invocation.queued);
        }
        self.budget.payloads.note_ended(&invocation.request, &outcome.0.conclusion.end);
        invocation.record_stages(&mut out.meter, now);
        observation::note_concluded(
            &invocation,
            &outcome.0.conclusion.end,
            self.proposal.shard,
            now,
            out,
        );
        let askers = invocation.askers.iter().map(|(asker, _)| *asker).collect();
        let entity = invocation.request.entity().clone();
        self.splitter.note_invocation(&entity);
        out.meter.record_latency(now - invocation.arrived);
        out.meter.record_ending(now, self.proposal.shard, &entity);
        self.sends.replies.conclude(
            now,
            Owed { outcome, entity, date: invocation.request.key_id().date, askers },
            &mut invocation.permit,
            out,
        );
        self.budget.release(invocation.permit);
    }

    fn note(
        &mut self,
        env: &Env,
        note: Note,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let now = env.now.moment;
        match note {
            Note::Send(note) => self.note_send(now, note, tables, out)?,
            Note::TimerSet(due) => self.timers.note_set(due),
            Note::TimerFired => self.timers.note_fired(),
            Note::SplitCancelled => {
                self.sends.outbox.stop_withholding(tables, &mut self.proposal)?
            }
            Note::Cleared(child, attempt) => self.splitter.note_cleared(child, attempt),
            Note::Stranded(child) => self.splitter.note_stranded(now, child),
            Note::Wake(entity) => self.queues.wake(entity),
            Note::Effect(key) => self.effects.review(env, key, tables)?,
            Note::Notable(effect, what) => tracing::warn!(%effect, "{what}"),
            Note::Lost(Lost::Sends(loss)) => tracing::error!(loss, "sends are lost"),
            Note::Lost(Lost::RowsOfSplit) => {
                let shard = self.proposal.shard;
                tracing::warn!(%shard, "rows of a split are lost, and must come again")
            }
            Note::Reported(token) => self.effects.claims.note_reported(token),
            Note::Attempted { service, sender, result } => {
                out.counters.effects_taken += u64::from(result == AttemptResult::Succeeded);
                out.counters.effects_refused += u64::from(result == AttemptResult::Refused);
                self.effects.claims.note_attempt(now, &service, sender, result);
                if !matches!(result, AttemptResult::Busy(_) | AttemptResult::Failed { .. }) {
                    out.meter.record_answered_effect(service);
                }
            }
            Note::Deleted(..) => {}
            Note::CallSearch => self.queues.loans.follow_search(tables)?,
            Note::SlotsConfirmed => self.queues.loans.confirm_slots(),
            Note::Withdrawn { id, reason } => {
                let reply = Reply::Unavailable { message: reason.clone() };
                turn_away(id, (&reply, reason), self.parts(), out);
            }
        }
        Ok(())
    }

    fn note_send(
        &mut self,
        now: Moment,
        note: SendNote,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let Self { sends, proposal, budget, queues, .. } = self;
        match note {
            SendNote::Settled { to, positions } => {
                sends.inquiries.note_settled(to, &positions);
                sends.replies.note_ended(now, (to, &positions), None, budget, out);
            }
            SendNote::Outstanding(send) => sends.inquiries.note_outstanding(send),
            SendNote::Restated(to) => sends.outbox.note_restated(to, proposal),
            SendNote::Ended(send) => {
                if let Some(ended) = queues.close(send.invocation()) {
                    if ended.sender.is_some_and(|it| it.class == Class::BackgroundSend) {
                        let (to, handler) = (ended.request.entity(), ended.request.handler());
                        let name = || format!("{}/{handler}", to.kind()).into();
                        budget.brake.note_ended(ended.request.kind(), name);
                    }
                    self.splitter.note_invocation(ended.request.entity());
                    ended.record_stages(&mut out.meter, now);
                    out.meter.record_outcome(
                        &ended.request,
                        CallResult::Delivered,
                        now - ended.arrived,
                    );
                    out.meter.record_ending(now, proposal.shard, ended.request.entity());
                }
                sends.inbox.note_ended(send);
                queues.loans.note_ended_send(send);
            }
            SendNote::Parked(send) => {
                queues.close(send.invocation());
                queues.loans.note_parked_send(send, tables)?;
                sends.inbox.note_parked(now, send, tables)?;
            }
            SendNote::Relayed(sends) => budget.brake.note_made(sends),
            SendNote::Sent { by, to, bytes } => budget.brake.note_sent(by, to, bytes),
            SendNote::Issued { by, to } => budget.brake.multipliers.note_issued(by, to),
            SendNote::Cancelled { by } => budget.brake.note_cancelled(by),
            SendNote::RetryOne(send) => sends.inbox.retry_one(now, send),
            SendNote::Retry(entity) => sends.inbox.retry_now(now, &entity),
        }
        Ok(())
    }

    fn follow_policies(&mut self, env: &Env) {
        if let Some(view) = self.policies.changed_view(env) {
            self.budget.brake.multipliers.follow_pauses(&self.queues.view, &view);
            self.queues.follow(view.clone());
            self.effects.view = view;
        }
    }

    fn endings<'a>(
        &'a mut self,
        env: &'a Env,
        scheduler: &'a mut Scheduler,
        out: &'a mut Out,
    ) -> Endings<'a, Inbox> {
        let Self { queues, budget, waits, proposal, sends, fences, .. } = self;
        let guesses = &mut sends.inbox;
        Endings { env, scheduler, queues, budget, guesses, waits, fences, proposal, out }
    }

    fn parts(&mut self) -> (&mut Queues, &mut Budget, &mut Proposal) {
        (&mut self.queues, &mut self.budget, &mut self.proposal)
    }
}
