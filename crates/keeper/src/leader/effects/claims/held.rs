//! With an archive, a leader holds each claim back from its worker until a cut has it.
//!
//! So disks that forget a claim which was used have forgotten something that the archive has, and the
//! archiver sees that. A cut takes a second, so effects are claimed ahead, and a service's limits and
//! pace apply when a claim is delivered.
//!
//! No worker can send under a claim that it was never given. So the leader that holds one may report
//! it as unsent, which it does if the cut or the service's turn is long in coming. A later leader
//! cannot know that, and asks the worker, as about any claim.

use twinrun_proto::Moment;
use twinrun_proto::archive::LONGEST_CLAIM_HOLD;
use twinrun_proto::effect::{Claim, ClaimReport, Fate, Unsent};
use twinrun_proto::proof::Proven;
use twinrun_proto::view::{ServicePolicy, View};
use twinrun_proto::worker::ToWorker;
use twinrun_scheduler::Shortage;
use twinrun_shard::entry::EffectStep;

use super::{Action, CHECKED_AT_A_TIME, Claims, Queue, Watch, Workers};

pub(super) enum Held {
    Proposed,
    Proven(Box<Proven<Claim>>),
}

impl Watch {
    pub(super) fn held_claim(&self) -> Option<&Proven<Claim>> {
        match &self.held {
            Some(Held::Proven(claim)) => Some(claim),
            Some(Held::Proposed) | None => None,
        }
    }

    pub(super) fn withdraw_if_stale(
        &mut self,
        now: Moment,
        workers: &mut impl Workers,
        actions: &mut Vec<Action>,
    ) {
        let Some(token) = self.held_claim().map(|it| it.statement.token) else { return };
        if self.row.is_stopped
            || now - self.claim_known >= LONGEST_CLAIM_HOLD
            || workers.is_gone(token.worker, token.incarnation)
        {
            actions.extend(self.release().map(withdrawal));
        }
    }

    /// Whoever gets the claim delivers it or withdraws it. Until its row changes, it counts as in flight.
    fn release(&mut self) -> Option<Proven<Claim>> {
        match self.held.take_if(|held| matches!(held, Held::Proven(_)))? {
            Held::Proven(claim) => Some(*claim),
            Held::Proposed => None,
        }
    }
}

fn withdrawal(Proven { statement: Claim { token, key, .. }, .. }: Proven<Claim>) -> Action {
    Action::Log(EffectStep::Report(ClaimReport::new(token, key, Fate::Unsent(Unsent::HandedBack))))
}

impl Claims {
    /// Gives a proven claim back if its worker may have it now. Its effect must be reviewed next.
    pub fn hold(
        &mut self,
        now: Moment,
        view: &View,
        claim: Proven<Claim>,
    ) -> Option<Proven<Claim>> {
        let Claim { key, token, .. } = claim.statement;
        // One that was claimed ahead has yet to pass its service's limits, even if the archive is given up.
        if !self.archive.is_required_under(view)
            && self.watches.get(&key).is_none_or(|it| it.held.is_none())
        {
            return Some(claim);
        }
        let mut watch = self.unwatch(key)?;
        let queue = self.queue(now, &watch.row.effect.service);
        queue.unarchived.push(index_of(&claim), key);
        watch.is_proposed = !watch.has_claim(token);
        watch.held = Some(Held::Proven(Box::new(claim)));
        self.insert(now, watch);
        None
    }

    /// Gives workers the claims that a cut holds, as far as their service's limits allow.
    pub(super) fn deliver_archived(
        &mut self,
        now: Moment,
        mut allowed: usize,
        workers: &mut impl Workers,
        queue: &mut Queue,
        actions: &mut Vec<Action>,
    ) {
        let mut has_passed_over = false;
        for _ in 0..queue.archived.len().min(CHECKED_AT_A_TIME) {
            if allowed == 0 {
                break;
            }
            let Some(watch) = queue.archived.pop_front().and_then(|it| self.watches.get_mut(&it))
            else {
                continue;
            };
            // The claim for which it was queued may have been replaced by a later one.
            let archived = watch.held_claim().filter(|it| self.archive.holds(index_of(it)));
            let Some(token) = archived.map(|it| it.statement.token) else { continue };
            match workers.check_sender(token.worker, token.incarnation) {
                Ok(()) => {
                    let claim = queue.release(watch).map(ToWorker::Claim);
                    actions.extend(claim.map(|it| Action::Worker(token.worker, it)));
                    // Its worker's time begins now.
                    watch.claim_known = now;
                    queue.archived.end_turn(&watch.row);
                    queue.note_delivered(now);
                    allowed -= 1;
                }
                Err(Shortage::Passing) => {
                    queue.archived.push_back(&watch.row);
                    has_passed_over = true;
                }
                Err(Shortage::Lasting) => actions.extend(queue.release(watch).map(withdrawal)),
            }
        }
        if has_passed_over {
            queue.await_sender(now, allowed);
        }
    }

    /// Moves on the claims that a cut now holds, or withdraws them all if none may be delivered.
    pub(super) fn review_held(
        &mut self,
        now: Moment,
        policy: ServicePolicy,
        queue: &mut Queue,
        actions: &mut Vec<Action>,
    ) {
        if self.archive.is_open && !policy.paused {
            while let Some(key) = queue.unarchived.release(now) {
                self.watches.get(&key).into_iter().for_each(|it| queue.archived.push_back(&it.row));
            }
            return;
        }
        let archived = Vec::from_iter(std::iter::from_fn(|| queue.archived.pop_front()));
        for key in archived.into_iter().chain(queue.unarchived.drain()) {
            let claim = self.watches.get_mut(&key).and_then(|it| queue.release(it));
            actions.extend(claim.map(withdrawal));
        }
    }
}

impl Queue {
    fn release(&mut self, watch: &mut Watch) -> Option<Proven<Claim>> {
        let claim = watch.release()?;
        (self.held, self.in_flight) = (self.held - 1, self.in_flight + 1);
        Some(claim)
    }
}

pub(super) fn index_of(claim: &Proven<Claim>) -> u64 {
    claim.proof.place.index
}
