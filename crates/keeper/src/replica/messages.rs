//! What a replica does with each message from its two peers.
//!
//! It answers a peer's recovery in either phase, so that replicas which restart together can help
//! each other. Every other message belongs to one phase, and is dropped in the other.

use twinrun_proto::NodeId;

use super::recovery::{Recovery, fetch_bytes, serve_fetch};
use super::{Feed, Phase, Replica};
use crate::lane::Context;
use crate::peer::{Envelope, Life, Mark, ReplicaMessage};

impl Replica {
    pub fn handle(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        envelope: Envelope,
        message: ReplicaMessage,
    ) {
        if self.seats.placement.successor == Some(node) && !self.is_understudy() {
            return self.coach(cx, envelope.life, message);
        }
        let Some(from) = self.seats.placement.seat_of(node).filter(|seat| *seat != self.seats.mine)
        else {
            return;
        };
        match message {
            ReplicaMessage::Hello => self.answer_hello(cx, from, envelope.life),
            ReplicaMessage::Stranger(life) if life == self.seats.life => self.begin_new_life(cx),
            ReplicaMessage::Stranger(_) => {}
            _ if !self.seats.admit(from, &envelope) => {}
            ReplicaMessage::Standing { to, synced, .. }
                if to == self.seats.life
                    && self.departure.as_ref().is_some_and(|it| !it.is_called_off()) =>
            {
                let last = self.is_kept_out().then(|| self.leave_raft(cx).log.last());
                if let Some(departure) = &mut self.departure {
                    departure.note_synced(&self.seats, from, synced, last);
                }
            }
            ReplicaMessage::Fetch { after } => self.answer_fetch(cx, from, after),
            ReplicaMessage::Pull { session, chunk, min_index } => {
                self.answer_pull(cx, from, (session, chunk, min_index));
            }
            ReplicaMessage::LogStartsAfter(base) => {
                let log = self.log();
                if self.is_member() && base.index > log.base().index && !log.holds(base) {
                    tracing::info!(shard = %self.seats.shard, "a replica is behind its leader's log");
                    self.leave_raft(cx).need_snapshot(cx, from, base.index);
                }
            }
            _ => self.handle_in_phase(cx, from, &envelope, message),
        }
    }

    fn handle_in_phase(
        &mut self,
        cx: &mut Context,
        from: usize,
        envelope: &Envelope,
        message: ReplicaMessage,
    ) {
        use ReplicaMessage as M;
        let Self { seats, machine, phase, .. } = self;
        match (phase, message) {
            (Phase::Member(member), M::Raft(raft)) => {
                member.handle_raft(cx, seats, from, envelope, raft)
            }
            (Phase::Member(member), M::Verdicts { term, entries }) => {
                member.handle_verdicts(from, term, entries);
            }
            (Phase::Member(member), M::RepeatVerdicts { after }) => member.repeat_verdicts(after),
            (Phase::Member(member), M::Abdicate { term }) if term == member.consensus.term() => {
                member.note_link_lost(cx, seats, from);
            }
            (Phase::Member(member), M::Recheck) => member.recheck(cx, seats, machine),
            (Phase::Recovering(recovery), M::Standing { to, term, last, .. })
                if to == seats.life =>
            {
                recovery.handle_standing(seats, from, term, last);
            }
            (Phase::Recovering(recovery), M::Fetched { after, term, found }) => {
                recovery.handle_fetched(cx, seats, machine, from, (after, term, found));
            }
            (Phase::Recovering(Recovery { import: Some(import), .. }), M::Chunk(chunk)) => {
                import.handle_chunk(cx, seats, *chunk);
            }
            (
                Phase::Recovering(Recovery { import: Some(import), .. }),
                M::NoSnapshot { session },
            ) => {
                import.handle_refusal(cx, seats, session);
            }
            _ => {}
        }
    }

    fn answer_hello(&mut self, cx: &mut Context, from: usize, life: Life) {
        let is_new_life = self.seats.greet(from, life);
        if is_new_life && let Phase::Member(member) = &mut self.phase {
            member.forget_peer(cx, &self.seats, from);
        }
        self.tell_standing(from, life);
    }

    pub(super) fn tell_standing(&mut self, from: usize, life: Life) {
        let (term, last) = match &self.phase {
            Phase::Member(member) => (member.consensus.term(), member.consensus.last()),
            Phase::Recovering(Recovery { log, .. }) => (log.ballot().term, log.last()),
        };
        let term = term.max(last.term);
        let index = self.log().durable();
        let synced = Mark { term: self.log().term(index).unwrap_or(0), index };
        self.seats.send(from, ReplicaMessage::Standing { to: life, term, last, synced });
    }

    pub(super) fn answer_fetch(&mut self, cx: &mut Context, from: usize, after: Mark) {
        if let Some(feed) = &mut self.feeds[from] {
            feed.note_fetch(cx.now.moment, after.index);
        }
        let log = self.log();
        let term = log.ballot().term.max(log.last().term);
        match serve_fetch(log, after, fetch_bytes(cx)) {
            Ok(found) => self.seats.send(from, ReplicaMessage::Fetched { after, term, found }),
            Err(index) => self.repair_log(cx, index),
        }
    }

    pub(super) fn answer_pull(&mut self, cx: &mut Context, from: usize, pull: (u64, u64, u64)) {
        let is_damaged = matches!(&self.phase, Phase::Recovering(recovery) if recovery.is_damaged);
        if is_damaged || !Feed::serve(&mut self.feeds[from], cx, &mut self.machine, pull) {
            self.seats.send(from, ReplicaMessage::NoSnapshot { session: pull.0 });
        }
    }
}
