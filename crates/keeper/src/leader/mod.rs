//! What a shard's leader does beyond replication: it turns requests into log items, and acts on proofs.
//!
//! Nothing here is durable. A leader is built from the store when it takes office and dropped when
//! it resigns, and whoever waited on it asks the next one. This module only routes between the parts:
//!
//! | Module | Job |
//! | --- | --- |
//! | `office` | Builds a leader, and logs what it must before anything else. `audit` records a forced recovery or a restore, and `takeover` ends the time that a restore has lost. |
//! | `requests` | Passes on whatever comes from outside. |
//! | `proven` | Passes on each statement and note of a proven entry. `answers` gives those that were asked for. |
//! | `context` | Lends the queues, the budget and the proposal to all other parts. |
//! | `budget` | Says how much work of each class may be in hand, and whose. |
//! | `admission` | Checks clients' calls, and answers repeats. `arrivals` has their keys looked up, and `key_expiry` says which are too old. |
//! | `new_reads` | Fetches the states of a pass's reads together. |
//! | `waiting_calls` | Starts new calls, has a burst wait, and refuses an overload, which `growth` detects. `read_shedding` refuses one of reads. |
//! | `queues` | Keeps the open invocations, and starts each entity's runs. |
//! | `endings` | Turns what comes back from a crew into log items. |
//! | `proposal` | Gathers log items into entries. `until_proven` holds the answers that wait for one. |
//! | `sends` | Streams to and from other shards, and the replies that wait for them. |
//! | `effects`, `splitter` | Claims effects, and leads a split. `lookup_pace` spaces the lookups of unknown effects. |
//! | `sharing` | Declares shared types, compares their copies, and confirms the sends that have written them. |
//! | `background` | Timers, erasure, history and scans. |
//! | `fences` | Stops the writes of a build that is being withdrawn. |
//! | `policies` | Says which pauses, declarations, builds and quarantines the other parts follow. |
//! | `operator` | Answers an operator's questions and commands. `questions` has each change recorded, and `status` has the figures. |
//! | `timing` | Every timeout, with its reason. |

mod admission;
mod answers;
mod arrivals;
mod arriving;
mod audit;
mod background;
mod budget;
mod context;
mod doubts;
mod effects;
mod endings;
mod expiry_time;
mod fences;
mod growth;
mod invocation;
mod key_expiry;
mod listing;
mod lookup_pace;
mod new_reads;
mod observation;
mod office;
mod operator;
#[cfg(test)]
mod overload_tests;
mod padded_keys;
mod policies;
mod proposal;
mod proven;
mod questions;
mod queues;
mod read_shedding;
mod requests;
#[cfg(test)]
mod rig;
mod sends;
mod shared_room;
mod sharing;
mod splitter;
mod status;
mod takeover;
#[cfg(test)]
mod tests;
mod timing;
mod until_proven;
mod waiting_calls;

use std::collections::VecDeque;

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::EntryWriter;
use twinrun_shard::{Applied, Tables};

use self::admission::Admission;
pub use self::admission::EntityAsk;
use self::background::Background;
use self::context::Core;
pub use self::effects::Backlog;
use self::effects::Effects;
use self::endings::{Endings, Waits};
use self::fences::Fences;
use self::new_reads::NewReads;
use self::policies::ShardPolicies;
pub use self::proven::Proofs;
pub use self::queues::Suspensions;
use self::sends::{Inbox, Sends};
use self::sharing::Sharing;
use self::splitter::Splitter;
use self::takeover::Takeover;
use crate::busy_share::Pressure;
use crate::env::Env;
use crate::out::Out;

pub struct Leader {
    core: Core,
    admission: Admission,
    new_reads: NewReads,
    waits: Waits,
    sends: Sends,
    effects: Effects,
    policies: ShardPolicies,
    fences: Fences,
    takeover: Takeover,
    sharing: Sharing,
    splitter: Splitter,
    background: Background,
    /// For the directory: a keeper waits for an entry that states the view.
    must_restate_view: bool,
    has_logged_start: bool,
    /// Calls are admitted by the rows, so none is until the entry that has this doubt is applied.
    has_unapplied_doubt: bool,
    /// The rows lack some of what it has logged, as when an entry waits for a state on the disk.
    pub has_unapplied_entries: bool,
}

impl Leader {
    /// Whether a split has changed the shard's slots. This leader's queues are then of no use, and it
    /// must make way for a new term.
    pub fn is_outdated(&mut self, tables: &mut Tables) -> Result<bool, Damaged> {
        self.splitter.is_outdated(tables)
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
        if std::mem::take(&mut self.must_restate_view) {
            self.core.proposal.push(office::publication(env));
        }
        self.follow_policies(env);
        scheduler.follow(self.core.proposal.shard, self.policies.overriding.as_ref());
        self.policies.offer_lost(env, out);
        self.policies.suggest_hold(env, out);
        self.admit_reads(env, tables, out)?;

        let cx = &mut self.core.context(env, tables, out);
        self.takeover.poll(cx)?;
        self.background.history.poll(cx, scheduler)?;
        for id in cx.queues.set_slow_work_aside(cx.now(), scheduler, cx.budget) {
            cx.out.counters.unavailable += 1;
            let reason = "too many calls wait for entities that are held or slow";
            cx.turn_away_for_now(id, reason.into());
        }
        let at_workers =
            if scheduler.are_workers_full() { Pressure::ShortOfCores } else { Pressure::None };
        let pressure = env.busy_share.pressure().max(at_workers);
        cx.budget.load.stretch.note_shards(env.view.slots.count());
        cx.budget.poll(cx.now(), pressure);
        let lacks_memory =
            env.memory.stays_exceeded() || cx.now() < cx.budget.peer_lacks_memory_until;
        let (shard, policy) = (cx.proposal.shard, cx.queues.view.added.send_quota.bytes);
        cx.budget.quota.poll(env.now.moment, shard, policy, lacks_memory, cx.tables)?;
        if !std::mem::take(&mut self.has_unapplied_doubt) {
            self.admission.poll(cx, scheduler)?;
        }
        self.endings(env, scheduler, tables, out).poll()?;

        let cx = &mut self.core.context(env, tables, out);
        self.sends.poll(cx)?;
        operator::poll(cx, &self.effects, &mut self.background)?;
        cx.queues.poll_loans(env, cx.tables, cx.budget, cx.proposal, cx.out)?;
        cx.queues.loans.stepped.drain(..).for_each(|to| self.splitter.note_step_of_loan(&to));
        // An unproven view may be a rehearsal's, with splits and policies that nobody ordered here.
        if env.view_trust.is_trusted() {
            if !self.takeover.is_awaited {
                self.splitter.poll(cx, &mut self.sends.outbox, self.has_unapplied_entries)?;
            }
            self.effects.follow_rows(env, cx.tables)?;
            self.effects.poll(env, scheduler, cx.proposal, cx.out);
            self.effects.rest_if_busy(env.now.moment, cx.budget.load.per_second());
        }
        let may_work = !self.is_work_held(env);
        let cx = &mut self.core.context(env, tables, out);
        self.sharing.poll(cx, &mut self.waits.for_shared, may_work)?;
        self.background.poll(cx, scheduler, may_work)
    }

    /// Whether a restore has yet to mark the open work, or a recovery has yet to pause the services or may
    /// have taken this shard back to before a handover. The child has then run the sends and timers of its
    /// entities, and what they sent from here would be credits with no debit.
    fn is_work_held(&self, env: &Env) -> bool {
        self.takeover.is_awaited
            || self.core.queues.loans.awaits_hold()
            || self.splitter.is_salvage_due()
            || self.core.queues.loans.may_have_lost_handover()
                && !self.splitter.is_sure_of_slots(env)
    }

    /// What is to be logged, each entry with roughly its size.
    pub fn take_entries(&mut self) -> Vec<(EntryWriter, usize)> {
        if self.splitter.is_ending() {
            // Whoever waits for these asks the next leader.
            drop(self.core.proposal.take());
            return Vec::new();
        }
        self.splitter.close(&mut self.core.proposal);
        self.core.proposal.take()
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
        self.sends.announce(unproven, self.core.budget.load.stretch.allows_guesses(), out);
        if !self.is_work_held(env) {
            self.core.queues.dispatch(env, &mut self.core.budget, scheduler, tables)?;
        }
        let cx = &mut self.core.context(env, tables, out);
        for call in std::mem::take(&mut cx.queues.paused_calls) {
            cx.turn_away(call, &waiting_calls::handler_is_paused(), String::new());
        }
        for lookup in std::mem::take(&mut cx.queues.called_off_lookups) {
            cx.turn_away_for_now(lookup, "its effect is no longer looked up".into());
        }
        Ok(())
    }

    /// Call this between applying entries and the scheduler's next flush.
    pub fn follow_shared(
        &mut self,
        scheduler: &Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        self.core.queues.follow_shared(scheduler, tables, &mut self.core.proposal)
    }

    pub fn next_wake(&self, env: &Env) -> Moment {
        let Core { queues, budget, proposal } = &self.core;
        let (now, may_work) = (env.now.moment, !self.is_work_held(env));
        let by_queues = if may_work { queues.next_wake(now, budget) } else { Moment::NEVER };
        if by_queues <= now
            || self.new_reads.has_ready()
            || self.admission.has_ready(env, queues, budget)
            || self.sends.replies.can_recall(env, proposal)
        {
            return now;
        }
        let split =
            if self.takeover.is_awaited { Moment::NEVER } else { self.splitter.next_wake() };
        let by_view = self.effects.next_wake(env).min(split);
        let wakes = [
            by_queues,
            self.waits.next_wake(now, budget),
            proposal.next_wake(now),
            queues.loans.next_wake(now),
            self.sends.next_wake(now),
            self.sharing.next_wake(&self.waits.for_shared, &queues.shared.room),
            self.background.next_wake(env, may_work),
            budget.quota.next_wake(now),
            if env.view_trust.is_trusted() { by_view } else { Moment::NEVER },
        ];
        wakes.into_iter().fold(Moment::NEVER, Moment::min)
    }

    fn follow_policies(&mut self, env: &Env) {
        self.policies.follow_recovery(self.core.queues.loans.awaits_hold());
        if let Some(view) = self.policies.changed_view(env) {
            self.core.queues.follow(view.clone());
            self.effects.view = view;
        }
    }

    fn endings<'a>(
        &'a mut self,
        env: &'a Env,
        scheduler: &'a mut Scheduler,
        tables: &'a mut Tables,
        out: &'a mut Out,
    ) -> Endings<'a, Inbox> {
        let Self { core: Core { queues, budget, proposal }, waits, sends, fences, .. } = self;
        let guesses = &mut sends.inbox;
        Endings { env, scheduler, tables, queues, budget, guesses, waits, fences, proposal, out }
    }
}
