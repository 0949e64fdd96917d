//! Runs work on crews of workers and compares what the copies did.
//!
//! Each shard thread of a keeper has one scheduler for all the shards that it leads. Leaders hand in
//! jobs and preludes, and get each one back exactly once as an [`Ended`], unless they cancel their
//! shard first.
//!
//! | Part | Job |
//! | --- | --- |
//! | `queue` | gathers waiting work into batches |
//! | `draft` | encodes jobs into a dispatch as they come |
//! | `costs` | learns what each handler costs |
//! | `pool` | knows which workers are well, and draws crews |
//! | `attempt` | follows one batch: relays events, compares reports, makes up for stalls |
//! | `hazard` | contains requests that take down their workers |
//! | `retries` | paces the retries of handlers that keep diverging |
//! | `analysis` | replays divergences to find their cause |
//! | `timing` | holds every timeout, with its reason |

mod analysis;
mod attempt;
mod budget;
mod clock;
mod config;
mod costs;
mod draft;
mod hazard;
mod job;
mod pool;
mod queue;
mod retries;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use analysis::Analyses;
use attempt::{CrewAttempt, Handover, PreludeAttempt, PreludeBatch};
pub use config::Config;
use costs::Costs;
use draft::Draft;
use hazard::{Hazards, PROBE_STEPS};
pub use job::*;
pub use pool::{Bookings, Shortage};
use pool::{Cost, Demand, Pool};
use queue::{Queue, Work};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use retries::Retries;
use timing::{FULL_BACKLOG, PER_PRELUDE, PER_STEP};
use twinrun_proto::admin::{AdminAnswer, Health, LaneAsk};
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::fault::Faults;
use twinrun_proto::incident::{Withheld, Withholding};
use twinrun_proto::order::Policies;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::view::{Change, View};
use twinrun_proto::worker::{FromWorker, Predecessor, Stamp, ToWorker};
use twinrun_proto::{BuildId, Entity, Incarnation, Moment, NodeId, Now, Seal, ShardId, Timestamp};

const NO_FRESH_CREW: &str = "its copies diverged, and too few workers are up for a fresh crew";

/// The build that issued an effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Issuer {
    pub build: BuildId,
    /// Whether an invocation has just suspended on the effect, and so will resume on this build.
    pub has_just_suspended: bool,
    /// Whether it has the first try. A build on trial may send what it has issued even if not.
    pub is_preferred: bool,
}

pub struct Scheduler {
    cx: Context,
    jobs: Queue<Draft>,
    preludes: Queue<PreludeBatch>,
    retries: Retries,
    /// Both by the number of the attempt.
    crews: BTreeMap<u64, Box<CrewAttempt>>,
    recorders: BTreeMap<u64, PreludeAttempt>,
    /// The lane's. The pool has it with the policies of `overriding`.
    view: Arc<View>,
    overriding: BTreeMap<ShardId, Arc<Policies>>,
    /// Work was handed in since the last flush.
    has_news: bool,
}

/// What every attempt works with.
struct Context {
    pool: Pool,
    hazards: Hazards,
    costs: Costs,
    analyses: Analyses,
    faults: Faults,
    ended: Vec<Ended>,
    handovers: Vec<Handover>,
    executions: u64,
    /// A moving average of how long workers say that their work waits to start.
    workers_backlog_us: u64,
    rng: ChaCha12Rng,
}

impl Context {
    /// Records the clock and a seed ahead, so that no copy has to ask for either.
    fn stamp(&mut self) -> Stamp {
        Stamp {
            clock: self.pool.clock.wall(),
            seed: self.rng.random(),
            salt: self.pool.view().salt(),
        }
    }
}

impl Scheduler {
    pub fn new(config: &Config, view: Arc<View>, now: Now) -> Self {
        let cx = Context {
            pool: Pool::new(config, view.clone(), now),
            hazards: Hazards::default(),
            costs: Costs::default(),
            analyses: Analyses::new(config),
            faults: config.faults.clone(),
            ended: Vec::new(),
            handovers: Vec::new(),
            executions: 0,
            workers_backlog_us: 0,
            rng: ChaCha12Rng::from_seed(config.seed),
        };
        let (retries, crews, recorders, overriding, has_news) = Default::default();
        let (jobs, preludes) = (Queue::new(), Queue::new());
        Self { cx, jobs, preludes, retries, crews, recorders, view, overriding, has_news }
    }

    pub fn set_view(&mut self, now: Now, view: Arc<View>) {
        self.cx.pool.clock.advance(now);
        self.view = view;
        self.update_pool();
    }

    /// Says which policies a shard's leader follows, if not the view's. The builds and quarantines
    /// in them then hold for all work.
    pub fn follow(&mut self, shard: ShardId, policies: Option<&Arc<Policies>>) {
        if self.overriding.get(&shard) != policies {
            self.overriding.remove(&shard);
            self.overriding.extend(policies.map(|it| (shard, it.clone())));
            self.update_pool();
        }
    }

    fn update_pool(&mut self) {
        let (mut view, mut overriding) = (self.view.clone(), self.overriding.values());
        if let Some(first) = overriding.next() {
            let merged = overriding.fold(Policies::clone(first), |all, it| all.merged_with(it));
            merged.apply_to(Arc::make_mut(&mut view));
        }
        if view.builds != self.cx.pool.view().builds {
            self.cx.hazards.forget_all();
        }
        self.cx.pool.set_view(view);
    }

    /// Names a run that is at its crew, if the entity's next run may be sent after it at once.
    pub fn predecessor(&self, ticket: Ticket) -> Option<Predecessor> {
        let (crew, run) = self.crews.values().rev().find_map(|it| Some((it, it.find(ticket)?)))?;
        crew.demand_of_successor(&self.cx.pool).map(|_| Predecessor { attempt: crew.id(), run })
    }

    /// Whether a copy of this run has said that its handler waits.
    pub fn is_waiting(&self, ticket: Ticket) -> bool {
        self.crews.values().any(|crew| crew.is_waiting(ticket))
    }

    /// Whether work stands in line at the workers, so that more of it would end no sooner.
    pub fn are_workers_full(&self) -> bool {
        Duration::from_micros(self.cx.workers_backlog_us) > FULL_BACKLOG
    }

    /// Whether a worker has said that this request stopped it.
    pub fn is_named(&self, request: Seal) -> bool {
        self.cx.hazards.is_named(request)
    }

    /// Queues a run. Unless it is a retry, it waits here for as long as no crew can be drawn.
    pub fn run(&mut self, Job { ticket, input, steps, past, shared }: Job) {
        let (mut demand, is_probe) = match self.plan(input, steps, past) {
            Ok(plan) => plan,
            Err(stop) => {
                steps.clear();
                return self.cx.ended.push(unrun(ticket, stop));
            }
        };
        demand.shared = shared.digest();
        let Context { pool, hazards, costs, .. } = &mut self.cx;
        if is_probe {
            let (suspect, mut probe) = (input.suspect(&steps[0]), Draft::default());
            probe.shared.follow(shared);
            probe.add(ticket, input, steps.drain(..));
            self.jobs.push_probe(pool, hazards, demand, (suspect, probe));
        } else {
            let (carrying, computing) = (PER_STEP * steps.len() as u32, costs.estimate(steps));
            let draft = self.jobs.batch_for(
                demand,
                Cost { carrying, computing, ..Cost::default() },
                steps.len(),
            );
            draft.shared.follow(shared);
            draft.add(ticket, input, steps.drain(..));
        }
        self.has_news = true;
    }

    /// Cuts a job down to the steps that may run together now. Returns what they ask of their crew
    /// and whether they are a probe, or else why none may run.
    #[inline]
    fn plan(
        &mut self,
        input: Input,
        steps: &mut Vec<JobStep>,
        past: &Past,
    ) -> Result<(Demand, bool), Stop> {
        let Context { pool, hazards, .. } = &mut self.cx;
        let is_shed = |step: &JobStep| past.diverged.is_empty() && self.retries.sheds(step);
        match steps.iter().position(is_shed) {
            Some(0) => return Err(Stop::Shed(steps.iter().take_while(|it| is_shed(it)).count())),
            Some(at) => steps.truncate(at),
            None => {}
        }
        steps.truncate(queue::steps_that_fit(steps));
        let is_probe = match hazards.is_empty() && past.casualties == 0 {
            true => false,
            false => cut_at_hazards(hazards, pool, input, steps, past)?,
        };
        let first = &steps.first().ok_or(Stop::Together)?.request;
        let demand = pool.demand(first.entity(), past, steps[0].taped_by());
        // A prelude's tape ties its own step to a build, which may have been withdrawn since.
        let is_of_other_build = |step: &JobStep| {
            step.taped_by() != steps[0].taped_by()
                && pool.build_for(first.entity(), past, step.taped_by()) != demand.build
        };
        if let Some(at) = steps[1..].iter().position(is_of_other_build) {
            steps.truncate(1 + at);
        }
        let Input::After(Predecessor { attempt, .. }) = input else {
            return Ok((demand, is_probe));
        };
        let build = demand.build.or(pool.view().builds.active);
        let chained = self.crews.get(&attempt.number).and_then(|it| it.demand_of_successor(pool));
        let fits = |it: &Demand| it.crew.as_ref().map(|(build, _)| *build) == build;
        let chained = chained.filter(|it| fits(it) && !is_probe && past.diverged.is_empty());
        Ok((chained.ok_or(Stop::Abandoned)?, false))
    }

    pub fn run_prelude(&mut self, Prelude { ticket, request, past }: Prelude) {
        let Context { pool, hazards, ended, .. } = &mut self.cx;
        let suspect = request.suspect_seal().into();
        if let Some(setback) = hazards.ban(pool, suspect) {
            return ended.push(Ended::Prelude(ticket, setback.into()));
        }
        let away_from_keeper = !hazards.may_try_at_home(pool, suspect);
        let demand = Demand { away_from_keeper, ..pool.demand(request.entity(), past, None) };
        if past.casualties > 0 || hazards.is_known(request.suspect_seal()) {
            let mut probe = PreludeBatch::default();
            probe.add(ticket, request);
            self.preludes.push_probe(pool, hazards, demand, (suspect, probe));
        } else {
            let cost = Cost { carrying: PER_STEP, looking_up: PER_PRELUDE, ..Cost::default() };
            self.preludes.batch_for(demand, cost, 1).add(ticket, request);
        }
        self.has_news = true;
    }

    /// Returns whether a retry may start now. If not, it comes back as an [`Ended::Waited`].
    pub fn may_retry(&mut self, request: &EncodedRequest, retry: Retry) -> bool {
        self.cx.pool.clock.wake_now();
        self.retries.ask(self.cx.pool.now(), request, retry)
    }

    pub fn note_agreed(&mut self, request: &EncodedRequest) {
        self.retries.note_agreed(request);
    }

    /// The shard's leader has stepped down. Nothing more is returned for it.
    pub fn cancel(&mut self, shard: ShardId) {
        self.follow(shard, None);
        self.jobs.cancel(shard);
        self.preludes.cancel(shard);
        self.each_attempt(|crew, cx| crew.cancel(cx, shard), |batch, cx| batch.cancel(cx, shard));
        self.retries.cancel(shard);
        self.cx.ended.retain(|ended| ended.ticket().shard != shard);
    }

    /// Gets every message from a worker.
    pub fn handle(&mut self, now: Now, from: NodeId, message: FromWorker) {
        let cx = &mut self.cx;
        cx.pool.clock.advance(now);
        cx.pool.handle_message(from, &message);
        let attempt = match message {
            FromWorker::Pong(pong) => {
                if let Some(incident) = pong.incident.filter(|_| pong.is_intact())
                    && !cx.hazards.is_pardoned(incident.request, (from, pong.incarnation))
                {
                    cx.hazards.note_incident(&cx.pool, incident);
                    if pong.draining {
                        cx.hazards.charge_repeat(&cx.pool, from, incident.request);
                    }
                }
                return cx.hazards.handle_pong(&mut cx.pool, from);
            }
            FromWorker::Overdue { attempt, incident } => {
                // A worker whose attempt was given up may have been paused or cut off all the while.
                let crew = self.crews.get(&attempt.number).map(|it| it.id());
                let recorder = self.recorders.get(&attempt.number).map(|it| it.id());
                if crew.or(recorder) == Some(attempt) {
                    cx.hazards.note_incident(&cx.pool, incident);
                    cx.hazards.charge_repeat(&cx.pool, from, incident.request);
                }
                return;
            }
            FromWorker::Replayed(replayed) => {
                return cx.analyses.handle(&mut cx.pool, from, *replayed);
            }
            FromWorker::LacksShared => return cx.pool.note_lack_of_shared(from),
            FromWorker::ClaimReport(_) | FromWorker::Fences(_) => return,
            FromWorker::Events(ref events) => events.attempt,
            FromWorker::Reports { attempt, .. }
            | FromWorker::Waiting { attempt, .. }
            | FromWorker::Preludes { attempt, .. }
            | FromWorker::Holding { attempt, .. }
            | FromWorker::Skewed(attempt) => attempt,
        };
        let number = attempt.number;
        if let Some(crew) = self.crews.get_mut(&number).filter(|crew| crew.id() == attempt) {
            crew.handle(cx, from, message);
            if !crew.is_open() {
                self.crews.remove(&number);
            }
            self.hand_over();
        } else if let Some(batch) = self.recorders.get_mut(&number).filter(|b| b.id() == attempt) {
            batch.handle(cx, from, message);
            if !batch.is_open() {
                self.recorders.remove(&number);
            }
        }
    }

    /// `refused` says that the worker's process is gone. Also called for nodes that are not workers.
    pub fn handle_link_lost(&mut self, now: Now, node: NodeId, refused: bool) {
        self.cx.pool.clock.advance(now);
        self.cx.pool.handle_link_lost(node, refused);
    }

    /// Acts on timers and appends what has ended. Called at the start of each flush.
    pub fn poll(&mut self, now: Now, ended: &mut Vec<Ended>) {
        self.cx.pool.clock.advance(now);
        if self.cx.pool.clock.take_alarm() {
            self.cx.pool.review();
            self.each_attempt(CrewAttempt::review, PreludeAttempt::review);
            self.hand_over();
            self.cx.analyses.review(&mut self.cx.pool);
            self.retries.poll(&mut self.cx.pool.clock, &mut self.cx.ended);
        }
        if ended.is_empty() {
            std::mem::swap(ended, &mut self.cx.ended);
        }
        ended.append(&mut self.cx.ended);
    }

    /// Dispatches what was queued. Called at the end of each flush.
    pub fn flush(&mut self, now: Now, send: impl FnMut(NodeId, ToWorker)) {
        let cx = &mut self.cx;
        cx.pool.clock.advance(now);
        let copies = cx.pool.copies();
        while let Some(batch) = self.jobs.next(&mut cx.pool, copies) {
            let id = cx.pool.new_attempt(batch.work.ticket().shard, batch.work.ticket().term);
            cx.pool.patience.count_dispatch();
            for (index, after) in batch.work.predecessors.iter().enumerate() {
                let earlier = self.crews.get_mut(&after.attempt.number);
                if !earlier.is_some_and(|it| it.set_successor(after.run, (id.number, index))) {
                    cx.handovers.push(Handover { to: (id.number, index), state: None });
                }
            }
            self.crews.insert(id.number, Box::new(CrewAttempt::start(cx, id, batch)));
        }
        while let Some(batch) = self.preludes.next(&mut cx.pool, 1) {
            let id = cx.pool.new_attempt(batch.work.ticket().shard, batch.work.ticket().term);
            self.recorders.insert(id.number, PreludeAttempt::start(cx, id, batch));
        }
        for ticket in self.jobs.take_stranded(&cx.pool) {
            cx.ended.push(unrun(ticket, Stop::Withheld(NO_FRESH_CREW)));
        }
        for ticket in self.preludes.take_stranded(&cx.pool) {
            cx.ended.push(Ended::Prelude(ticket, PreludeEnd::Withheld(NO_FRESH_CREW)));
        }
        cx.pool.note_backlog(!(self.jobs.is_empty() && self.preludes.is_empty()));
        self.hand_over();
        self.cx.pool.drain_output(send);
        self.has_news = false;
    }

    pub fn next_wake(&self) -> Moment {
        let Context { pool, ended, .. } = &self.cx;
        match self.has_news || !ended.is_empty() || pool.has_output() {
            true => Moment::default(),
            false => pool.clock.next_wake(),
        }
    }

    /// At the time `ordered`, an operator asked for this request to run again.
    pub fn pardon(&mut self, request: Seal, ordered: Timestamp) {
        self.cx.hazards.pardon(&self.cx.pool, request, ordered);
    }

    /// What every other scheduler is to hear now, if anything, with the builds that it holds for.
    pub fn tell_withheld(&mut self, repeats_hearsay: bool) -> Option<(Seal, Vec<Withholding>)> {
        let Context { pool, hazards, .. } = &mut self.cx;
        let told = hazards.tell(pool.now(), repeats_hearsay);
        (!told.is_empty()).then(|| (Seal::of(&pool.view().builds), told))
    }

    pub fn hear_withheld(&mut self, now: Now, (builds, told): (Seal, Vec<Withholding>)) {
        if builds == Seal::of(&self.cx.pool.view().builds) {
            told.into_iter().for_each(|it| self.cx.hazards.hear(now.moment, it));
        }
    }

    /// What has been withheld, if that has changed since the last call.
    pub fn changed_withheld(&mut self) -> Option<Withheld> {
        let Context { pool, hazards, .. } = &mut self.cx;
        let requests = hazards.take_unsaved(pool.now())?;
        Some(Withheld { builds: Seal::of(&pool.view().builds), at: pool.clock.wall(), requests })
    }

    /// Takes back what an earlier process saved.
    pub fn restore_withheld(&mut self, now: Now, Withheld { builds, at, mut requests }: Withheld) {
        requests.iter_mut().for_each(|it| it.left = it.left.saturating_sub(now.wall - at));
        self.hear_withheld(now, (builds, requests));
    }

    /// Call this before asking about senders, whose silence is measured on this clock.
    pub fn advance_clock(&mut self, now: Now) {
        self.cx.pool.clock.advance(now);
    }

    /// Whether this worker ignores pings, or has no link.
    pub fn is_down(&self, worker: NodeId) -> bool {
        self.cx.pool.get(worker).is_some_and(|it| it.is_down(self.cx.pool.now()))
    }

    /// A healthy worker process to send an effect, other than `avoid` if there is another.
    pub fn pick_sender(
        &mut self,
        entity: &Entity,
        issuer: Option<Issuer>,
        avoid: Option<NodeId>,
    ) -> Result<(NodeId, Incarnation), Shortage> {
        self.cx.pool.draw_sender(entity, issuer, avoid)
    }

    /// Whether a process that was picked to send an effect can still be given the claim.
    pub fn check_sender(&mut self, worker: NodeId, process: Incarnation) -> Result<(), Shortage> {
        self.cx.pool.check_sender(worker, process)
    }

    /// A worker damaged an effect or its answer. It should send no effects for a while.
    pub fn distrust_sender(&mut self, now: Now, worker: NodeId, pause: Duration) {
        self.cx.pool.clock.advance(now);
        let until = self.cx.pool.now() + pause;
        self.cx
            .pool
            .update(worker, |worker| worker.bad_sender_until = worker.bad_sender_until.max(until));
    }

    /// Whether this process is known to have ended: it was replaced, or its port refuses
    /// connections. Silence proves nothing. For a process that this scheduler never met, the first call
    /// only starts the check.
    pub fn is_gone(&mut self, worker: NodeId, incarnation: Incarnation) -> bool {
        self.cx.pool.is_gone(worker, incarnation)
    }

    /// Changes for the directory. The keeper offers each until the directory has committed it.
    pub fn take_changes(&mut self) -> Vec<Change> {
        self.cx.analyses.take_changes()
    }

    /// Whether the workers agree that this keeper's clock is wrong, so that it should lead nothing.
    pub fn clock_is_wrong(&self) -> bool {
        self.cx.pool.clock_is_wrong()
    }

    /// Whether this keeper reaches too few workers for a crew, so that another should lead.
    pub fn is_cut_off(&self) -> bool {
        self.cx.pool.is_cut_off()
    }

    /// The time to decide by: this keeper's if workers on two machines bear it out, and else theirs.
    pub fn witnessed_time(&self, now: Now) -> Option<WitnessedTime> {
        self.cx.pool.witnessed_time(now)
    }

    /// How far a time is ahead of the clock of every worker on another machine.
    pub fn lead_of(&self, time: Timestamp, now: Now) -> Duration {
        self.cx.pool.lead_of(time, now)
    }

    pub fn health(&self) -> Vec<(NodeId, Health)> {
        self.cx.pool.health()
    }

    /// No attempt that has begun has this number or a higher one.
    pub fn next_attempt(&self) -> u64 {
        self.cx.pool.next_attempt()
    }

    /// How often a worker has failed to make a table of shared data from what it was sent.
    pub fn lacks_of_shared(&self) -> u64 {
        self.cx.pool.lacks_of_shared
    }

    /// Copies of handlers dispatched so far.
    pub fn executions(&self) -> u64 {
        self.cx.executions
    }

    /// Answers the asks about divergences, and no others.
    pub fn answer(&self, ask: &LaneAsk) -> Option<AdminAnswer> {
        self.cx.analyses.answer(ask)
    }

    pub fn reports(&mut self) -> &mut analysis::Reports {
        &mut self.cx.analyses.reports
    }

    /// Gives runs the states that their predecessors have left, which may end them in turn.
    fn hand_over(&mut self) {
        while let Some(Handover { to: (number, index), state }) = self.cx.handovers.pop() {
            if let Some(crew) = self.crews.get_mut(&number) {
                crew.start_from(&mut self.cx, index, state);
                if !crew.is_open() {
                    self.crews.remove(&number);
                }
            }
        }
    }

    /// Visits every attempt, and drops those that the visit has ended.
    fn each_attempt(
        &mut self,
        on_crew: impl Fn(&mut CrewAttempt, &mut Context),
        on_preludes: impl Fn(&mut PreludeAttempt, &mut Context),
    ) {
        self.crews.retain(|_, crew| {
            on_crew(crew, &mut self.cx);
            crew.is_open()
        });
        self.recorders.retain(|_, batch| {
            on_preludes(batch, &mut self.cx);
            batch.is_open()
        });
    }
}

/// Leaves the steps that are safe to run together, and returns whether they are a probe.
#[cold]
fn cut_at_hazards(
    hazards: &mut Hazards,
    pool: &Pool,
    input: Input,
    steps: &mut Vec<JobStep>,
    past: &Past,
) -> Result<bool, Stop> {
    let cleared =
        steps.iter().take_while(|it| hazards.take_clearance(it.request.suspect_seal())).count();
    let is_hazard = |step: &JobStep| hazards.is_known(step.request.suspect_seal());
    let is_probe = cleared == 0 && (past.casualties > 0 || steps.first().is_some_and(is_hazard));
    let unscored = steps.iter().take_while(|step| !is_hazard(step)).count();
    steps.truncate(match cleared {
        0 if is_probe => unscored.clamp(1, PROBE_STEPS),
        0 => unscored,
        _ => cleared,
    });
    let first = steps.first().ok_or(Stop::Together)?;
    hazards.ban(pool, input.suspect(first)).map_or(Ok(is_probe), |setback| Err(setback.into()))
}

/// The end of a job that no worker was given.
fn unrun(ticket: Ticket, stop: Stop) -> Ended {
    let attempt = AttemptId { shard: ticket.shard, term: ticket.term, number: 0 };
    let attestors = Arc::new(Attestors { attempt, build: BuildId(0), crew: Crew::new() });
    let (input, agreed) = Default::default();
    Ended::Run(Box::new(RunEnded { ticket, attestors, input, agreed, stop }))
}
