//! One shard's effects that are ready to be sent to one service, and how many of them may go.

use std::collections::BTreeSet;

use twinrun_proto::admin::WaitReason;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::view::ServicePolicy;
use twinrun_proto::{Moment, NodeId, Timestamp};

use super::coordinator::Grant;
use super::pacer::Pacer;
use super::ready::Ready;
use super::timing::{AWAIT_PONG, NO_WORKER, PERMIT_PAUSE, PERMIT_RETRY, RESULTS_EVERY};

/// How many of one shard's effects may be at a service at once, whatever its limits. It bounds
/// how many an outage can leave unknown.
const MOST_IN_FLIGHT: usize = 2048;

pub struct Queue {
    pub ready: Ready,
    /// The effects that would be ready but for the archive, by the index that it must reach.
    pub unarchived: BTreeSet<(u64, EffectKey)>,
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
            unarchived: BTreeSet::new(),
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

    /// How many effects may be claimed now. Permits that this does not use are gone.
    pub fn take_allowance(&mut self, now: Moment, policy: ServicePolicy, shards: u16) -> usize {
        self.pacer.poll(now, shards, !self.ready.is_empty());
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
        self.permits.granted = unused as u32;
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
        results.min(claims)
    }

    /// Why the effects in `ready` are still there.
    pub fn reason(&self, now: Moment, policy: ServicePolicy) -> WaitReason {
        match self.pacer.reason(now) {
            _ if policy.paused => WaitReason::Paused,
            _ if self.no_worker_until.is_some() => WaitReason::NoWorker,
            Some(WaitReason::RampUp) if is_limited(policy) => WaitReason::Limit,
            Some(reason) if self.open() < MOST_IN_FLIGHT => reason,
            _ => WaitReason::Limit,
        }
    }

    /// How many it would claim now if the service had no limit.
    fn wanted(&self, now: Moment, policy: ServicePolicy) -> usize {
        if self.ready_at(policy) > now {
            return 0;
        }
        self.ready.len().min(self.pacer.allowance(now)).min(MOST_IN_FLIGHT - self.open())
    }

    fn ready_at(&self, policy: ServicePolicy) -> Moment {
        if policy.paused || self.ready.is_empty() || self.open() >= MOST_IN_FLIGHT {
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
