//! One shard's effects that are ready to be sent to one service, and how many of them may go.

use twinrun_proto::admin::WaitReason;
use twinrun_proto::view::ServicePolicy;
use twinrun_proto::{Moment, NodeId, Timestamp};

use super::archive_gate::ArchiveGate;
use super::pacer::Pacer;
use super::ready::Ready;
use super::timing::{AWAIT_PONG, NO_WORKER, PERMIT_PAUSE, PERMIT_RETRY, RESULTS_EVERY};
use super::unarchived::Unarchived;
use crate::peer::effects::Grant;

/// How many of one shard's effects may be at a service at once, whatever its limits. It bounds
/// how many an outage can leave unknown.
const MOST_IN_FLIGHT: usize = 2048;

pub struct Queue {
    /// The effects that can be claimed.
    pub ready: Ready,
    /// With an archive, how many claims have yet to go to their workers.
    pub held: usize,
    /// Those of them that wait for a cut to let them go.
    pub unarchived: Unarchived,
    /// Those that it has let go.
    pub archived: Ready,
    /// How many claims may be held. `None` without an archive.
    window: Option<usize>,
    /// How many held claims were delivered since the last cut, and between the two cuts before.
    delivered: [usize; 2],
    pub in_flight: usize,
    /// Claims that a split has moved, and that their new shard may not have reported yet.
    pub moved: usize,
    /// Whether rows are yet to be read, which may hold any number of claims.
    pub is_loading: bool,
    /// How many effects want a claim now, and how many after a pause of their own.
    pub waiting: [u64; 2],
    pub pacer: Pacer,
    /// When this leader last saw the service paused by a restore.
    pub held_until: Timestamp,
    /// Set while no worker can send.
    no_worker_until: Option<Moment>,
    permits: Permits,
    results: Vec<(NodeId, bool)>,
    results_due: Moment,
}

/// The shard's side of a cluster-wide limit.
#[derive(Default)]
struct Permits {
    granted: u32,
    /// The number of the latest demand, until it is answered.
    awaited: Option<u64>,
    demands: u64,
    unanswered: u32,
    asked_at: Option<Moment>,
    /// What the coordinator believes to be in flight.
    counted: usize,
    /// The coordinator has asked for a demand.
    is_polled: bool,
}

/// What to tell the coordinator.
pub struct Ask {
    pub number: u64,
    pub wanted: u32,
    /// How many demands in a row it has not answered.
    pub unanswered: u32,
}

fn is_limited(policy: ServicePolicy) -> bool {
    policy.max_per_s.or(policy.max_in_flight).is_some()
}

impl Queue {
    pub fn new(now: Moment) -> Self {
        Self {
            ready: Ready::default(),
            held: 0,
            unarchived: Unarchived::default(),
            archived: Ready::default(),
            window: None,
            delivered: [0; 2],
            in_flight: 0,
            moved: 0,
            is_loading: false,
            waiting: [0; 2],
            pacer: Pacer::new(now),
            held_until: Timestamp::default(),
            no_worker_until: None,
            permits: Permits::default(),
            results: Vec::new(),
            results_due: now,
        }
    }

    /// The most requests of this shard that may be at the service.
    pub fn open(&self) -> usize {
        if self.is_loading { MOST_IN_FLIGHT } else { self.in_flight + self.moved }
    }

    /// Enough claims are held to keep the service busy until the next cut, and no more than it will
    /// soon take. So the window is twice what went out between two cuts, or what its limits suggest.
    pub fn follow_archive(
        &mut self,
        now: Moment,
        (archive, has_new_cut): (&ArchiveGate, bool),
        policy: ServicePolicy,
        shards: u16,
    ) {
        if has_new_cut {
            self.delivered = [0, self.delivered[0]];
            self.unarchived.note_cut(now, archive.index(), shards);
        }
        let limits = [policy.max_per_s, policy.max_in_flight].into_iter().flatten();
        let shares = limits.map(|limit| limit.div_ceil(shards.max(1).into()) as usize);
        let suggested = shares.chain(self.pacer.per_second()).fold(MOST_IN_FLIGHT, usize::min);
        let window = 2 * self.delivered.into_iter().fold(suggested, usize::max);
        let may_claim = archive.is_open && !policy.paused;
        self.window = archive.is_required.then_some(if may_claim { window } else { 0 });
    }

    /// How many more effects may be claimed ahead now.
    pub fn room_to_hold(&self, now: Moment) -> usize {
        if self.hold_at() > now { 0 } else { self.window.unwrap_or_default() - self.held }
    }

    pub fn note_delivered(&mut self, now: Moment) {
        self.delivered[0] += 1;
        self.pacer.note_claimed(now);
    }

    /// How many effects may go to the service now. Permits that this does not use are gone.
    pub fn take_allowance(&mut self, now: Moment, policy: ServicePolicy, shards: u16) -> usize {
        // A backlog that waits only for a cut is no reason to raise the pace, nor to lift it.
        if policy.paused || !self.sendable().is_empty() || self.ready.is_empty() {
            self.pacer.poll(now, shards, !self.sendable().is_empty());
        }
        self.no_worker_until.take_if(|until| *until <= now);
        if policy.paused {
            self.pacer.ramp_up(now);
        }
        if self.no_worker_until.is_some() && !policy.paused {
            return 0;
        }
        let granted = std::mem::take(&mut self.permits.granted) as usize;
        self.wanted(now, policy).min(if is_limited(policy) { granted } else { usize::MAX })
    }

    pub fn note_no_worker(&mut self, now: Moment) {
        self.no_worker_until = Some(now + NO_WORKER);
        self.pacer.ramp_up(now);
    }

    /// Workers have been pinged, and should answer in a moment. The unused permits are kept until
    /// then, or under a low limit each would come after the workers had fallen quiet again.
    pub fn await_sender(&mut self, now: Moment, unused: usize) {
        self.no_worker_until = Some(now + AWAIT_PONG);
        self.permits.granted += unused as u32;
    }

    /// The next demand for permits, if one is due.
    pub fn ask(&mut self, now: Moment, policy: ServicePolicy) -> Option<Ask> {
        if self.ask_at(policy) > now || self.permits.granted > 0 {
            return None;
        }
        let (wanted, open) = (self.wanted(now, policy) as u32, self.open());
        let permits = &mut self.permits;
        permits.unanswered = if permits.awaited.is_some() { permits.unanswered + 1 } else { 0 };
        permits.demands += 1;
        (permits.awaited, permits.asked_at) = (Some(permits.demands), Some(now));
        (permits.counted, permits.is_polled) = (open, false);
        Some(Ask { number: permits.demands, wanted, unanswered: permits.unanswered })
    }

    pub fn note_polled(&mut self) {
        self.permits.is_polled = true;
    }

    pub fn handle_grant(&mut self, grant: &Grant) {
        if self.permits.awaited.take_if(|awaited| *awaited == grant.number.1).is_some() {
            self.permits.granted = grant.permits;
            self.permits.counted += grant.permits as usize;
        }
    }

    pub fn note_sender(&mut self, sender: NodeId, is_success: bool) {
        self.results.push((sender, is_success));
    }

    pub fn take_results(&mut self, now: Moment) -> Option<Vec<(NodeId, bool)>> {
        (!self.results.is_empty() && now >= self.results_due).then(|| {
            self.results_due = now + RESULTS_EVERY;
            std::mem::take(&mut self.results)
        })
    }

    pub fn next_wake(&self, policy: ServicePolicy) -> Moment {
        let results = if self.results.is_empty() { Moment::NEVER } else { self.results_due };
        let claims = match (self.permits.granted, is_limited(policy)) {
            (0, true) => self.ask_at(policy),
            (0, false) => self.ready_at(policy),
            _ => self.no_worker_until.unwrap_or_default(),
        };
        results.min(claims).min(self.hold_at()).min(self.unarchived.next_release())
    }

    /// Why the effects in `ready` are still there.
    pub fn reason_for_no_claim(&self, now: Moment, policy: ServicePolicy) -> WaitReason {
        match self.reason(now, policy) {
            reason @ (WaitReason::Paused | WaitReason::NoWorker) => reason,
            _ if self.window.is_some() && self.archived.is_empty() => WaitReason::Archive,
            reason => reason,
        }
    }

    /// Why the effects that could go to the service do not.
    pub fn reason(&self, now: Moment, policy: ServicePolicy) -> WaitReason {
        match self.pacer.reason(now) {
            _ if policy.paused => WaitReason::Paused,
            _ if self.no_worker_until.is_some() => WaitReason::NoWorker,
            Some(WaitReason::RampUp) if is_limited(policy) => WaitReason::Limit,
            Some(reason) if self.open() < MOST_IN_FLIGHT => reason,
            _ => WaitReason::Limit,
        }
    }

    /// The effects that wait only for the service's limits and pace.
    fn sendable(&self) -> &Ready {
        if self.window.is_some() { &self.archived } else { &self.ready }
    }

    /// When an effect can next be claimed ahead.
    fn hold_at(&self) -> Moment {
        let has_room = self.window.is_some_and(|window| self.held < window);
        if !has_room || self.ready.is_empty() || self.is_loading {
            return Moment::NEVER;
        }
        self.no_worker_until.unwrap_or_default()
    }

    /// How many it would send now if the service had no limit.
    fn wanted(&self, now: Moment, policy: ServicePolicy) -> usize {
        if self.ready_at(policy) > now {
            return 0;
        }
        self.sendable().len().min(self.pacer.allowance(now)).min(MOST_IN_FLIGHT - self.open())
    }

    fn ready_at(&self, policy: ServicePolicy) -> Moment {
        if policy.paused || self.sendable().is_empty() || self.open() >= MOST_IN_FLIGHT {
            return Moment::NEVER;
        }
        self.pacer.ready_at().max(self.no_worker_until.unwrap_or_default())
    }

    fn ask_at(&self, policy: ServicePolicy) -> Moment {
        let after = |pause| self.permits.asked_at.map_or(Moment::default(), |at| at + pause);
        let reminder = if self.open() > 0 { after(PERMIT_RETRY) } else { Moment::NEVER };
        match () {
            () if !is_limited(policy) => Moment::NEVER,
            () if self.permits.awaited.is_some() => after(PERMIT_RETRY),
            () if self.permits.is_polled || self.permits.counted != self.open() => {
                after(PERMIT_PAUSE)
            }
            () => after(PERMIT_PAUSE).max(self.ready_at(policy)).min(reminder),
        }
    }
}
