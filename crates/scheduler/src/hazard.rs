//! Contains a request that hangs or aborts every worker that runs it.
//!
//! When workers are lost, any request that they held may be the cause, and most often none is. So
//! each is *probed*: run alone, on one worker that has just answered, between two pings. The
//! rest of its crew follows only once that worker has survived. If the probe was too slow for them
//! to join it, the request starts afresh on a whole crew.
//!
//! A request fails for good only when a crew's worth of machines name it in an [`Incident`], on the
//! state that it would now run on. One whose probes keep being lost without a word is only withheld for a
//! while, as a run of killed machines looks just the same. So is one that the same few machines name
//! again and again, and one that hangs them, as it may only have waited for a lock that another held.
//!
//! Nothing of that is logged. Schedulers tell each other what they withhold, and go on doing so, so
//! that the next leader does not lose as many workers again, even on a keeper that has just started.
//! Their keepers also save it, in case all restart together.
//!
//! The steps of one run share their first probe, as a hot entity could not afford one for each in
//! turn. If it is lost, it counts as the first lost probe of them all, and they go on singly.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use twinrun_proto::incident::{Incident, Suspect, Withholding};
use twinrun_proto::limits::BUSY_TIME;
use twinrun_proto::{Incarnation, MachineId, Moment, NodeId, Seal, Timestamp};

use super::attempt::{Assignment, Setback};
use super::pool::Pool;
use crate::timing::{
    COOL_OFF, COOL_OFF_SPREAD, DOWN_AFTER, INCIDENT_KEPT, PROBE_PING, TELL_WITHHELD, WITHHELD,
};

/// The worker was lost between taking the request and answering the ping behind it.
const LOST_AT_ONCE: u8 = 2;
/// It was lost while the request waited on the outside, a window in which machines do just die. A
/// first probe never counts for more: it runs while other schedulers probe the same loss.
const LOST_LATER: u8 = 1;
/// A request with this score is withheld.
const SCORE_LIMIT: u8 = 5;
/// Enough when the pool is down to two crews.
const SCORE_LIMIT_IF_SHORT: u8 = 3;
/// So that one lost probe cannot crowd out the scores of all others.
pub const PROBE_STEPS: usize = 256;
const RECORDS_KEPT: usize = 4 * PROBE_STEPS;
/// For each request. Several crews' worth, as some may be of states that are gone.
const INCIDENTS_KEPT: usize = 32;

#[derive(Default)]
pub struct Hazards {
    /// By the seal of the request.
    records: BTreeMap<Seal, Record>,
    /// By the number of the attempt.
    probes: BTreeMap<u64, Probe>,
    /// The latest requests whose probe found its worker already held.
    excused: VecDeque<Seal>,
    /// By the seal of the request.
    pardons: BTreeMap<Seal, Pardon>,
    /// The latest requests whose probe survived, and ended too late for other copies to follow it.
    cleared: VecDeque<Seal>,
    /// When other schedulers are next told what is withheld.
    tell_at: Moment,
    /// What is withheld has changed since it was last taken to be saved.
    is_unsaved: bool,
}

#[derive(Default)]
struct Record {
    score: u8,
    /// How many times its score has had it withheld.
    times_withheld: u32,
    /// Whether the latest of those times was another scheduler's.
    is_hearsay: bool,
    not_before: Moment,
    /// Its prelude has been probed on the keeper's own machine.
    was_tried_at_home: bool,
    /// With when each was last heard, oldest first.
    incidents: VecDeque<(Incident, Moment)>,
}

impl Record {
    fn is_withheld(&self, now: Moment) -> bool {
        self.times_withheld > 0 && now < self.not_before
    }
}

/// An operator's order to run a request again, whatever it did before.
struct Pardon {
    ordered: Timestamp,
    /// The processes that were up then, and go on naming the request for its earlier runs. One that
    /// it takes down again is followed by a new process, whose word counts.
    processes: Vec<(NodeId, Incarnation)>,
}

struct Probe {
    /// More than one only if none has a score.
    requests: Vec<Seal>,
    worker: Assignment,
    began: Moment,
    ping_ahead: u64,
    ping: u64,
    acknowledged: bool,
    /// Its worker's machine has named the request before, so doing so again brings no verdict nearer.
    is_repeat: bool,
}

impl Hazards {
    /// Whether this request has cost a worker, and so never runs but as a probe.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.cleared.is_empty()
    }

    pub fn is_known(&self, request: Seal) -> bool {
        self.records.contains_key(&request)
    }

    /// These requests may go to a whole crew once.
    pub fn clear(&mut self, requests: &[Seal]) {
        self.cleared.truncate(RECORDS_KEPT);
        requests.iter().rev().for_each(|request| self.cleared.push_front(*request));
    }

    pub fn take_clearance(&mut self, request: Seal) -> bool {
        let at = self.cleared.iter().position(|it| *it == request);
        at.and_then(|at| self.cleared.remove(at)).is_some()
    }

    pub fn not_before(&self, request: Seal) -> Moment {
        self.records.get(&request).map_or(Moment::default(), |record| record.not_before)
    }

    /// Why this request is not to be run now, if it is not.
    pub fn ban(&self, pool: &Pool, suspect: Suspect) -> Option<Setback> {
        let (record, now) = (self.records.get(&suspect.request)?, pool.now());
        let mut machines = BTreeSet::new();
        let incidents: Vec<_> =
            self.incidents(now, suspect).filter(|it| machines.insert(it.machine)).collect();
        if incidents.len() >= pool.copies() {
            return Some(Setback::Fatal(incidents));
        }
        let why =
            "the workers that last ran this request were lost, so it is held back for a while";
        record.is_withheld(now).then_some(Setback::Withheld(why))
    }

    /// What other schedulers are to be told now.
    pub fn tell(&mut self, now: Moment, repeats_hearsay: bool) -> Vec<Withholding> {
        if now < self.tell_at {
            return Vec::new();
        }
        self.tell_at = now + TELL_WITHHELD;
        let is_told = |it: &Record| it.is_withheld(now) && (repeats_hearsay || !it.is_hearsay);
        self.withholdings(now, is_told)
    }

    /// Every request that has been withheld, if that has changed since the last call.
    pub fn take_unsaved(&mut self, now: Moment) -> Option<Vec<Withholding>> {
        std::mem::take(&mut self.is_unsaved)
            .then(|| self.withholdings(now, |it| it.times_withheld > 0))
    }

    fn withholdings(&self, now: Moment, is_wanted: impl Fn(&Record) -> bool) -> Vec<Withholding> {
        let describe = |(request, it): (&Seal, &Record)| Withholding {
            request: *request,
            times: it.times_withheld,
            left: it.not_before - now,
        };
        self.records.iter().filter(|(_, record)| is_wanted(record)).map(describe).collect()
    }

    /// Only a further withholding is news, so one that is passed round does not grow longer.
    pub fn hear(&mut self, now: Moment, Withholding { request, times, left }: Withholding) {
        let known = self.records.get(&request).map_or(0, |record| record.times_withheld);
        if times > known && !self.pardons.contains_key(&request) {
            let record = self.record(request);
            (record.score, record.times_withheld) = (SCORE_LIMIT, times);
            (record.not_before, record.is_hearsay) = (now + left, true);
            self.is_unsaved = true;
        }
    }

    /// The machines that have named this request, and from which a second word would add nothing.
    pub fn accusers(&self, now: Moment, suspect: Suspect) -> impl Iterator<Item = MachineId> {
        self.incidents(now, suspect).map(|incident| incident.machine)
    }

    /// Whether a prelude's probe may run on the keeper's machine, whose word could be the last that a
    /// verdict lacks. A small cluster has no other.
    pub fn may_try_at_home(&self, pool: &Pool, suspect: Suspect) -> bool {
        self.records.get(&suspect.request).is_some_and(|it| !it.was_tried_at_home)
            && BTreeSet::from_iter(self.accusers(pool.now(), suspect)).len() + 1 >= pool.copies()
    }

    pub fn note_tried_at_home(&mut self, request: Seal) {
        self.record(request).was_tried_at_home = true;
    }

    /// Whether any machine has named this request, on whatever state.
    pub fn is_named(&self, request: Seal) -> bool {
        self.on_any_state(request).next().is_some()
    }

    /// Those that count towards failing the request.
    fn incidents(&self, now: Moment, suspect: Suspect) -> impl Iterator<Item = Incident> {
        self.on_any_state(suspect.request)
            .filter(move |(it, heard)| now - *heard < INCIDENT_KEPT && it.holds_against(suspect))
            .map(|(incident, _)| *incident)
            .filter(|incident| incident.harm.is_proof())
    }

    fn on_any_state(&self, request: Seal) -> impl Iterator<Item = &(Incident, Moment)> {
        self.records.get(&request).into_iter().flat_map(|record| &record.incidents)
    }

    /// Another build deserves another chance.
    pub fn forget_all(&mut self) {
        self.is_unsaved |= !self.records.is_empty();
        self.records.clear();
    }

    /// Forgets what is held against a request, once for each order. It still runs as a probe.
    pub fn pardon(&mut self, pool: &Pool, request: Seal, ordered: Timestamp) {
        if self.pardons.get(&request).is_some_and(|it| it.ordered == ordered) {
            return;
        }
        if self.pardons.len() >= RECORDS_KEPT {
            self.pardons.pop_first();
        }
        self.pardons.insert(request, Pardon { ordered, processes: pool.processes().collect() });
        self.records.entry(request).and_modify(|record| *record = Record::default());
        self.is_unsaved = true;
    }

    /// Whether this process names the request only for a run that an operator has pardoned.
    pub fn is_pardoned(&self, request: Seal, process: (NodeId, Incarnation)) -> bool {
        self.pardons.get(&request).is_some_and(|it| it.processes.contains(&process))
    }

    /// Call right after sending the requests to the worker, and ping it right before.
    pub fn start(
        &mut self,
        pool: &mut Pool,
        attempt: u64,
        requests: Vec<Seal>,
        worker: Assignment,
    ) {
        let (began, mut ping_ahead) = (pool.now(), 0);
        pool.update(worker.member.node, |worker| {
            (worker.probe, ping_ahead) = (Some(attempt), worker.last_ping());
        });
        let ping = pool.ping(worker.member.node);
        let is_repeat =
            self.on_any_state(requests[0]).any(|(it, _)| it.machine == worker.member.machine);
        self.probes.insert(
            attempt,
            Probe { requests, worker, began, ping_ahead, ping, acknowledged: false, is_repeat },
        );
    }

    pub fn handle_pong(&mut self, pool: &mut Pool, from: NodeId) {
        let Some(worker) = pool.get(from) else { return };
        let Some(probe) = worker.probe.and_then(|n| self.probes.get_mut(&n)) else { return };
        probe.acknowledged |= worker.epoch == probe.worker.epoch && worker.has_answered(probe.ping);
        // One dead worker leaves hundreds of slow lookups to probe, so those with no score share.
        if probe.acknowledged && !self.records.contains_key(&probe.requests[0]) {
            pool.update(from, |worker| worker.probe = None);
        }
    }

    /// Workers repeat these in their pongs, so unlike a score they outlast a change of leader.
    pub fn note_incident(&mut self, pool: &Pool, incident: Incident) {
        let (record, now) = (self.record(incident.request), pool.now());
        let is_news = record.incidents.iter().all(|(known, _)| *known != incident);
        record.incidents.retain(|(known, _)| *known != incident);
        if record.incidents.len() == INCIDENTS_KEPT {
            record.incidents.pop_front();
        }
        record.incidents.push_back((incident, now));
        record.not_before = record.not_before.max(now);

        let machines: BTreeSet<_> = record.incidents.iter().map(|(it, _)| it.machine).collect();
        let has_hung_a_crew = !incident.harm.is_proof() && machines.len() >= pool.copies();
        if is_news && has_hung_a_crew && !record.is_withheld(now) {
            record.score = SCORE_LIMIT;
            self.charge(pool, &[incident.request], LOST_LATER);
        }
    }

    /// This request has just stopped this worker. It must not go on doing so for free where too few
    /// machines can run it for a verdict, or where its state keeps changing.
    pub fn charge_repeat(&mut self, pool: &Pool, worker: NodeId, request: Seal) {
        let is_it = |it: &&mut Probe| it.worker.member.node == worker && it.requests == [request];
        if self.probes.values_mut().filter(is_it).any(|it| std::mem::take(&mut it.is_repeat)) {
            self.charge(pool, &[request], LOST_LATER);
        }
    }

    pub fn is_probing(&self, attempt: u64) -> bool {
        self.probes.contains_key(&attempt)
    }

    /// Says how a probe ended, if it was lost.
    pub fn review(&mut self, pool: &mut Pool, attempt: u64) -> Option<Setback> {
        let probe = self.probes.get(&attempt)?;
        let Assignment { member, process, epoch, .. } = probe.worker;
        let (node, requests) = (member.node, probe.requests.clone());
        let weight = if probe.acknowledged { LOST_LATER } else { LOST_AT_ONCE };
        if pool.is_gone(node, process) || pool.is_silent(node, PROBE_PING, BUSY_TIME) {
            return Some(self.charge(pool, &requests, weight));
        }
        let worker = pool.get(node)?;
        if worker.epoch != epoch && worker.process.is_some() {
            // Only the link was lost, unless the worker closed it in order to restart.
            let restarting = worker.draining.then(|| self.charge(pool, &requests, weight));
            return restarting.or(Some(Setback::Abandoned));
        }
        // Schedulers probe at the same time, and another's request may have hung the worker first. Once
        // is enough for that, and bounds the workers that a pong which is merely late can cost.
        let since = worker.unanswered_since();
        if worker.epoch == epoch
            && !worker.has_answered(probe.ping_ahead)
            && !self.excused.contains(&requests[0])
            && pool.clock.reached(probe.began + pool.patience.for_lookups())
        {
            self.excused.truncate(RECORDS_KEPT);
            requests.into_iter().for_each(|request| self.excused.push_front(request));
            tracing::debug!("a probe finds its worker already held");
            return Some(Setback::Abandoned);
        }
        // Silence says nothing of the request if this keeper hears nobody else either.
        let since = since?;
        if pool.clock.reached(since + DOWN_AFTER) {
            pool.survey(since + DOWN_AFTER / 2);
        }
        let is_cut_off = pool.clock.reached(since + 2 * DOWN_AFTER)
            && pool.heard_since(since + DOWN_AFTER / 2) == 0;
        is_cut_off.then_some(Setback::Abandoned)
    }

    pub fn finish(&mut self, pool: &mut Pool, attempt: u64) {
        if let Some(probe) = self.probes.remove(&attempt) {
            pool.update(probe.worker.member.node, |worker| {
                worker.probe.take_if(|held| *held == attempt);
            });
        }
    }

    /// The probe survived, and the copies that followed it did not.
    pub fn charge_followers(&mut self, pool: &Pool, requests: &[Seal]) -> Setback {
        self.charge(pool, requests, LOST_LATER)
    }

    fn charge(&mut self, pool: &Pool, requests: &[Seal], weight: u8) -> Setback {
        let is_short = pool.in_service() <= 2 * pool.copies();
        let limit = if is_short { SCORE_LIMIT_IF_SHORT } else { SCORE_LIMIT };
        for request in requests {
            let record = self.record(*request);
            record.score =
                record.score.saturating_add(if record.score == 0 { LOST_LATER } else { weight });
            let spread =
                request.then(Seal(record.score.into())).0 % COOL_OFF_SPREAD.as_millis() as u64;
            let mut pause = COOL_OFF + Duration::from_millis(spread);
            if record.score >= limit {
                pause = WITHHELD.pause(2 * record.times_withheld);
                (record.times_withheld, record.is_hearsay) = (record.times_withheld + 1, false);
            }
            record.not_before = pool.now() + pause;
            self.is_unsaved |= record.score >= limit;
        }
        self.tell_at = pool.now();
        Setback::Casualty
    }

    fn record(&mut self, request: Seal) -> &mut Record {
        if self.records.len() >= RECORDS_KEPT && !self.is_known(request) {
            let oldest = self.records.values().map(|record| record.not_before).min();
            self.records.retain(|_, record| Some(record.not_before) != oldest);
        }
        self.records.entry(request).or_default()
    }
}
