//! How sends join their entities' queues, and how a guess leaves again.

use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::{Batch, Epoch, SendId};
use twinrun_proto::{Entity, Moment, slots};
use twinrun_shard::rows::Queued;

use super::entities::Named;
use super::queue::{LONGEST_RUN, WaitingSend};
use super::{Queues, name_of};
use crate::leader::arriving::{ArrivingSend, Guesser, Sender};
use crate::leader::budget::LARGE_BYTES;
use crate::leader::invocation::{Invocation, Stage};

/// A send is kept in memory only if it is small and will run soon. Any other is read from its row.
const FRESH_SENDS: usize = 2 * LONGEST_RUN;

impl Queues {
    /// Queues a send whose batch has just come. Returns false if it will be read from its row, for
    /// which the batch must be logged at once.
    pub fn add_fresh_send(&mut self, now: Moment, send: ArrivingSend) -> bool {
        // A new shard queues sends before it has the entities that they are for.
        if !self.owns_receiver(&send) {
            return false;
        }
        if send.purpose.is_step_of_call() {
            self.loans.add_send(send);
            return true;
        }
        let is_kept = send.body.len() <= LARGE_BYTES
            // Release 0.1 may have run it already, which the replicas find when they take the batch.
            && send.id.stream.epoch != Epoch::RELEASED
            && self.would_run_soon(&send);
        match is_kept {
            true => self.add_in_memory(Invocation::of_send(send, now)),
            false => self.add_row(now, &send),
        }
        is_kept
    }

    /// Takes the rest of a guessed batch, which is now proven. The steps of atomic calls wait for that.
    #[inline]
    pub fn add_unguessed(&mut self, batch: &Batch) -> Result<(), Damaged> {
        if !self.loans.has_passed_over_steps {
            return Ok(());
        }
        for send in ArrivingSend::all_in(batch) {
            let send = send?;
            if send.purpose.is_step_of_call() {
                self.loans.add_send(send);
            }
        }
        Ok(())
    }

    pub fn add_stored_send(&mut self, now: Moment, Queued { id, send, .. }: Queued) {
        match ArrivingSend::new(id, &send) {
            send if send.purpose.is_step_of_call() => self.loans.add_send(send),
            send => self.add_row(now, &send),
        }
    }

    /// An operator may end this send, so it must run only if its row is still there. It stays open
    /// if it is in a run, or in a prelude that has started.
    pub fn read_from_row(&mut self, id: SendId, to: &Entity) {
        let Some(queue) = self.entities.find(to.into()) else { return };
        let mut was_open = false;
        for (_, send) in self.entities[queue].waiting_sends().flatten() {
            let (WaitingSend::Fresh(slot) | WaitingSend::Open(slot)) = *send else { continue };
            let Invocation { request, stage, .. } = &self.open[slot];
            if request.send_id() == Some(id)
                && (*stage != Stage::Away || self.preludes.is_waiting(slot))
            {
                match std::mem::replace(send, WaitingSend::Stored(id, request.kind())) {
                    WaitingSend::Fresh(_) => self.open.discard(slot),
                    _ => was_open = true,
                }
                break;
            }
        }
        // The sends that were set aside behind this one must be looked at again.
        if self.entities[queue].paused.is_some() {
            self.entities[queue].resume();
            self.with_paused_sends.retain(|it| *it != queue);
            self.entities.list_as_ready(queue);
        }
        if was_open {
            self.dismiss(id.invocation());
        }
    }

    #[inline]
    fn owns_receiver(&self, send: &ArrivingSend) -> bool {
        self.layout.owns_slot(slots::Slot::of_seal(send.to_hash, self.layout.routes.roots()))
    }

    fn would_run_soon(&self, send: &ArrivingSend) -> bool {
        let queue = || self.entities.find(Named(&send.to, send.to_hash));
        !send.sender.is_repair
            // The replicas may park it as they take it.
            && Rerun::if_stale(send.cause).is_none()
            && (self.lines.is_empty() || !self.lines.has_line(send.sender.class.of(send.kind())))
            && queue().is_none_or(|queue| self.entities[queue].sends.len() < FRESH_SENDS)
    }

    #[inline]
    fn add_in_memory(&mut self, send: Invocation) {
        let (sender, now) = (send.sender.expect("it is a send"), send.arrived);
        let queue = self.entities.wake(name_of(&send));
        queue.add_send(sender, WaitingSend::Fresh(self.open.keep(send)));
        if queue.sends.len() > self.large_backlog {
            self.backlogs.note(now, queue.entity.clone());
        }
    }

    fn add_row(&mut self, now: Moment, send: &ArrivingSend) {
        let ArrivingSend { id, sender, ref to, .. } = *send;
        let queue = self.entities.wake(to.into());
        queue.add_send(sender, WaitingSend::Stored(id, send.kind()));
        if queue.sends.len() > self.large_backlog {
            self.backlogs.note(now, to.clone());
        }
    }

    pub fn far_behind(&mut self, now: Moment) -> Vec<Entity> {
        let Self { backlogs, entities, large_backlog, .. } = self;
        let is_large = |queue| entities[queue].sends.len() > *large_backlog;
        backlogs.lasting(now, |entity| entities.find(entity.into()).is_some_and(is_large))
    }
}

impl Guesser for Queues {
    /// A prelude would ask an outside service on behalf of a send that may never exist.
    fn may_guess(&self, send: &ArrivingSend) -> bool {
        if send.purpose.is_step_of_call() {
            return self.owns_receiver(send);
        }
        self.owns_receiver(send)
            && self.would_run_soon(send)
            && !self.preludes.is_expected(|| send.kind())
    }

    fn add_guess(&mut self, now: Moment, send: ArrivingSend) {
        if send.purpose.is_step_of_call() {
            self.loans.has_passed_over_steps = true;
            return;
        }
        self.add_in_memory(Invocation { stage: Stage::Guessed, ..Invocation::of_send(send, now) });
    }

    fn withdraw_guess(&mut self, send: SendId, to: &Entity) {
        let opened = self.open.find(send.invocation());
        self.close(send.invocation());
        let Some(queue) = self.entities.find(to.into()) else { return };
        let is_it = |(_, waiting): &(Sender, WaitingSend)| match *waiting {
            WaitingSend::Fresh(slot) => self.open[slot].request.send_id() == Some(send),
            WaitingSend::Open(slot) => Some(slot) == opened,
            WaitingSend::Stored(..) => false,
        };
        let mut lines = self.entities[queue].waiting_sends();
        let waiting = lines.find_map(|line| line.remove(line.iter().rposition(is_it)?));
        drop(lines);
        match (waiting, opened) {
            (Some((_, waiting)), _) => {
                if let WaitingSend::Fresh(slot) = waiting {
                    self.open.discard(slot);
                }
                self.entities.list_as_ready(queue);
            }
            (None, Some(slot)) => self.void_step(queue, slot),
            (None, None) => {}
        }
    }
}
