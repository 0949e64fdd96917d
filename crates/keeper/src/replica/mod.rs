//! One keeper's replica of one shard.
//!
//! A replica is either a [`Member`] of its Raft group or in [`Recovery`], where it neither votes nor
//! answers. Whatever goes wrong, the cure is to leave the group, recover, and join again.

mod catch_up;
mod consensus;
mod departure;
mod election;
mod log;
mod member;
mod messages;
mod raft_adapter;
mod recovery;
mod relapse;
mod seats;
mod snapshot;
mod tally;
mod understudy;
mod unrest;
mod upkeep;

pub use log::SharedDisk;
use rand::Rng;
pub use tally::Proofs;
use twinrun_proto::admin::{ReplicaRole, ShardStatus};
use twinrun_proto::disk::Damaged;
use twinrun_proto::view::{Change, Placement, REPLICAS, Seat};
use twinrun_proto::{Moment, NodeId, ShardId, limits};

use self::departure::Departure;
use self::log::Log;
use self::member::Member;
use self::recovery::Recovery;
use self::relapse::Relapses;
use self::seats::{Seats, UNDERSTUDY};
pub use self::snapshot::Export;
use self::snapshot::Feed;
use self::understudy::Understudy;
use crate::lane::Context;
use crate::leader::Leader;
use crate::machine::entry::unseal;
use crate::machine::{Head, Machine, Tables};
use crate::peer::{Envelope, Life, Peer};

/// How much log one flush applies, so that a replica that catches up does not starve its lane.
const APPLY_BYTES: usize = limits::BATCH_BYTES / 4;

enum Phase {
    Recovering(Recovery),
    Member(Member),
}

pub struct Replica {
    seats: Seats,
    machine: Machine,
    phase: Phase,
    /// For as long as the view tells this replica to vacate its seat.
    departure: Option<Departure>,
    relapses: Relapses,
    /// Until it has a seat.
    understudy: Option<Understudy>,
    /// Snapshots that peers are copying, by seat, and then the understudy's.
    feeds: [Option<Feed>; REPLICAS + 1],
}

impl Replica {
    pub fn open(cx: &mut Context, shard: ShardId, placement: Placement, seat: usize) -> Self {
        let opened = cx.disk.get().open(shard);
        let head =
            opened.head.as_ref().map_or(Ok(Head::default()), |head| Head::decode(shard, head));
        let (is_damaged, head) = (head.is_err(), head.unwrap_or_default());
        let cache = cx.config.tuning.cached_log_bytes;
        let log = Log::open(shard, cx.disk.clone(), &opened, head.mark(), cache);
        let machine =
            Machine::new(shard, cx.view.shape, opened.store, head, cx.config.faults.clone());
        let seats = Seats::new(shard, placement, seat, Life(cx.rng.random()));
        let mut recovery = Recovery::after_amnesia(log, &seats);
        recovery.is_damaged = is_damaged;
        let departure = placement.is_vacating(seat).then(|| Departure::resume(cx.now.moment));
        let (phase, (relapses, understudy, feeds)) =
            (Phase::Recovering(recovery), Default::default());
        Self { seats, machine, phase, departure, relapses, understudy, feeds }
    }

    /// Returns false if this keeper's seat has been given away, even if it has since got it back.
    pub fn set_placement(&mut self, cx: &mut Context, placement: Placement) -> bool {
        if self.is_understudy() {
            return self.follow_casting(cx, placement);
        }
        let old = std::mem::replace(&mut self.seats.placement, placement);
        let is_reseated = |seat: usize| old.since[seat] != placement.since[seat];
        for seat in self.seats.peers().into_iter().filter(|seat| is_reseated(*seat)) {
            let was_understudy = old.successor == Some(placement.seats[seat]);
            self.feeds[seat] = self.feeds[UNDERSTUDY].take_if(|_| was_understudy);
            self.seats.peer[seat] = Default::default();
            match &mut self.phase {
                Phase::Member(member) => member.forget_peer(cx, &self.seats, seat),
                Phase::Recovering(recovery) => recovery.ask_again(&self.seats),
            }
        }
        let departure = || self.departure.take().unwrap_or(Departure::begin(cx.now.moment));
        self.departure = placement.is_vacating(self.seats.mine).then(departure);
        !is_reseated(self.seats.mine)
    }

    pub fn close(mut self, cx: &mut Context) {
        self.leave_raft(cx);
    }

    pub fn handle_link_lost(&mut self, cx: &Context, node: NodeId) {
        if let (Phase::Member(member), Some(seat)) =
            (&mut self.phase, self.seats.placement.seat_of(node))
        {
            member.note_link_lost(cx, &self.seats, seat);
        }
    }

    /// Calls the shard's leader. Returns false if that is not this replica.
    pub fn lead(
        &mut self,
        cx: &mut Context,
        call: impl FnOnce(&mut Leader, &mut Context, &mut Tables) -> Result<(), Damaged>,
    ) -> bool {
        let Phase::Member(Member { leader: Some(leader), .. }) = &mut self.phase else {
            return false;
        };
        if let Err(damage) = call(leader, cx, &mut self.machine.tables) {
            self.rebuild(cx, &damage);
        }
        true
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if let Err(damage) = self.advance(cx) {
            self.rebuild(cx, &damage);
        }
        let now = cx.now.moment;
        self.log_mut().submit(now);
        let (serving, quiet) = match &self.phase {
            Phase::Member(member) => (member.leader.is_some(), member.election.is_quiet(now)),
            Phase::Recovering(_) => (false, false),
        };
        let Seats { shard, life, placement, outgoing, .. } = &mut self.seats;
        let (shard, life, epoch, fit) = (*shard, *life, placement.epoch(), cx.is_fit());
        let sync_ms = cx.fitness.sync_time().as_millis().try_into().unwrap_or(u16::MAX);
        let envelope = Envelope { shard, epoch, life, fit, sync_ms, serving, quiet };
        for (seat, message) in outgoing.drain(..) {
            if let Some(node) = placement.seats.get(seat).copied().or(placement.successor) {
                cx.send(node, Peer::Replica(envelope, message));
            }
        }
    }

    pub fn next_wake(&self, cx: &Context) -> Moment {
        let departure = self.departure.as_ref().map_or(Moment::NEVER, Departure::next_wake);
        let feeds = self.feeds.iter().flatten().map(Feed::next_wake);
        feeds.fold(departure, Moment::min).min(match &self.phase {
            _ if self.has_entries_to_apply() => cx.now.moment,
            _ if self.is_kept_out() => Moment::NEVER,
            Phase::Recovering(recovery) => recovery.next_wake(),
            Phase::Member(member) => member.next_wake(cx),
        })
    }

    /// The change that gives this replica's seat away once that is safe, or else lets it stay.
    pub fn answer_to_vacate(&self) -> Option<Change> {
        let Seats { shard, placement, mine, .. } = self.seats;
        let at = Seat { shard, epoch: placement.epoch(), seat: mine as u8 };
        let (departure, to) = self.departure.as_ref().zip(placement.successor)?;
        if departure.is_called_off() {
            return Some(Change::Stay(at));
        }
        departure.is_complete(&self.seats).then_some(Change::Resign { at, to })
    }

    fn is_kept_out(&self) -> bool {
        self.departure.as_ref().is_some_and(Departure::keeps_it_out)
    }

    pub fn is_member(&self) -> bool {
        matches!(self.phase, Phase::Member(_))
    }

    /// Whether its group has had a leader lately. One election is not a reason to say no.
    pub fn is_ready(&self, now: Moment) -> bool {
        self.is_understudy()
            || matches!(&self.phase, Phase::Member(member) if member.has_had_leader(now))
    }

    /// The work that it finishes in a second, if it leads and takes requests.
    pub fn load(&self) -> Option<u32> {
        let Phase::Member(member) = &self.phase else { return None };
        member.leader.as_ref().map(|leader| leader.load())
    }

    pub fn is_leader(&self) -> bool {
        matches!(&self.phase, Phase::Member(member) if member.consensus.is_leader())
    }

    /// A copy of the store as it is now, if this replica leads and takes requests.
    pub fn export_if_leading(&mut self, now: Moment) -> Option<Export> {
        let leads = matches!(self.phase, Phase::Member(Member { leader: Some(_), .. }));
        leads.then(|| Export::start(&mut self.machine, 0, now))
    }

    pub fn force_recovery(&mut self) {
        if let Phase::Recovering(recovery) = &mut self.phase {
            tracing::warn!(shard = %self.seats.shard, "an operator forces recovery");
            recovery.excuse_silent_peers();
        }
    }

    pub fn status(&self, cx: &Context) -> ShardStatus {
        let (role, leader, open) = match &self.phase {
            Phase::Recovering(recovery) => {
                (ReplicaRole::Recovering(recovery.describe(&self.seats, &cx.view)), None, 0)
            }
            Phase::Member(Member { leader: Some(leader), .. }) => {
                (ReplicaRole::Leader, Some(self.seats.mine), leader.open())
            }
            Phase::Member(member) => (ReplicaRole::Follower, member.consensus.leader(), 0),
        };
        let (term, agreed) = (self.log().ballot().term, self.machine.head().index());
        let leader = leader.map(|seat| self.seats.node(seat));
        ShardStatus { shard: self.seats.shard, role, term, leader, agreed, open: open as u64 }
    }

    fn advance(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let now = cx.now.moment;
        let waited = self.log_mut().note_synced(cx.synced, now);
        let took = waited.map(|waited| cx.disk.get().sync_time().unwrap_or(waited));
        cx.fitness.note_disk(now, took, self.log().oldest_unsynced());
        for (seat, feed) in self.feeds.iter_mut().enumerate() {
            feed.take_if(|feed| feed.is_abandoned(now));
            if let Some(feed) = feed {
                feed.poll(cx, &mut self.seats, &self.machine, seat)?;
            }
        }
        if let Some(departure) = &mut self.departure {
            departure.poll(now, &mut self.seats);
        }
        if self.is_kept_out() {
            self.leave_raft(cx);
        } else if self.is_understudy() {
            self.study(cx);
        } else if let Phase::Recovering(recovery) = &mut self.phase
            && recovery.poll(cx, &mut self.seats, &mut self.machine)
        {
            tracing::info!(shard = %self.seats.shard, "a replica has recovered");
            let member = Member::new(cx, &self.seats, recovery.log.take(), &self.machine);
            self.phase = Phase::Member(member);
            self.relapses.note_recovered(now);
        }
        if let Phase::Member(member) = &mut self.phase {
            member.advance(cx, &mut self.seats, &mut self.machine)?;
            if let Some(index) = member.consensus.take_damaged_entry() {
                self.repair_log(cx, index);
            }
        }
        let voided = self.apply(cx)?;
        if let Phase::Member(member) = &mut self.phase {
            member.finish(cx, &mut self.seats, &mut self.machine, voided)?;
            let fed = self.feeds.iter().flatten().map(Feed::needs_log_after);
            let needed_after = fed.fold(member.consensus.compactable(), u64::min);
            member.upkeep.checkpoint(
                cx,
                &mut self.machine,
                member.consensus.log_mut(),
                needed_after,
            );
            member.upkeep.scrub(cx, &mut self.machine)?;
        }
        Ok(())
    }

    /// Returns how many items were void.
    fn apply(&mut self, cx: &mut Context) -> Result<u64, Damaged> {
        if !self.has_entries_to_apply() {
            return Ok(0);
        }
        let (from, end) = (self.machine.applied() + 1, self.log().last().index + 1);
        let Ok(entries) = self.log().read(from, end, APPLY_BYTES) else {
            self.repair_log(cx, from);
            return Ok(0);
        };
        let (is_leader, mut voided) = (self.is_leader(), 0);
        for entry in &entries {
            if unseal(self.seats.shard, entry).is_err() {
                self.repair_log(cx, entry.index);
                break;
            }
            voided += self.machine.apply(entry, is_leader)?.voided;
        }
        Ok(voided)
    }

    fn has_entries_to_apply(&self) -> bool {
        let is_usable =
            !matches!(&self.phase, Phase::Recovering(r) if r.is_damaged || r.import.is_some());
        let log = self.log();
        is_usable && (log.base().index..log.last().index).contains(&self.machine.applied())
    }

    /// The store is wrong. It is replaced with one that the other two replicas agree on.
    pub fn rebuild(&mut self, cx: &mut Context, damage: &Damaged) {
        tracing::error!(shard = %self.seats.shard, %damage, "a replica rebuilds its store");
        cx.counters.rebuilds += 1;
        cx.fitness.blame_self(cx.now.moment);
        self.feeds = Default::default();
        let start = self.relapses.next_rebuild(cx.now.moment, self.is_member());
        let source = self.seats.peers()[0];
        self.leave_raft(cx).replace_store(cx, source, start);
    }

    /// An entry of the log is damaged. Dropping it is forgetting, so the peers must be asked.
    fn repair_log(&mut self, cx: &mut Context, index: u64) {
        tracing::error!(shard = %self.seats.shard, index, "a replica repairs its log");
        let agreed = self.machine.head().index();
        let log = &mut self.leave_raft(cx).log;
        if index > agreed {
            log.cut_from(index);
            self.machine.roll_back(index - 1);
        } else {
            // The store has it, and a peer that needs it gets a snapshot.
            log.forget_through(index);
        }
        self.begin_new_life(cx);
    }

    fn begin_new_life(&mut self, cx: &mut Context) {
        self.leave_raft(cx);
        self.seats.life = Life(cx.rng.random());
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.ask_again(&self.seats);
        }
    }

    fn leave_raft(&mut self, cx: &mut Context) -> &mut Recovery {
        if let Phase::Member(member) = &mut self.phase {
            let log = member.retire(cx, &mut self.seats, &mut self.machine);
            self.phase = Phase::Recovering(Recovery::remembering(log));
        }
        let Phase::Recovering(recovery) = &mut self.phase else { unreachable!("it has just left") };
        recovery
    }

    fn log(&self) -> &Log {
        match &self.phase {
            Phase::Recovering(recovery) => &recovery.log,
            Phase::Member(member) => member.consensus.log(),
        }
    }

    fn log_mut(&mut self) -> &mut Log {
        match &mut self.phase {
            Phase::Recovering(recovery) => &mut recovery.log,
            Phase::Member(member) => member.consensus.log_mut(),
        }
    }
}
