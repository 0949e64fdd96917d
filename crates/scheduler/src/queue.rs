//! Work that waits for workers, gathered into batches.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::request::Request;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::StepSpec;
use twinrun_proto::{BuildId, Moment, Seal};

use super::hazard::Hazards;
use super::pool::{Cost, Demand, Pool};
use super::{Crew, Job, Prelude, Ticket};
use crate::timing::{BATCH_COMPUTING, COSTLY_STEP};

/// A batch is closed at this size, as a larger flush ends sooner when crews share it.
const BATCH_STEPS: usize = 256;
/// More than the encoding of a step or a record adds to the sizes of its parts.
const FRAMING_BYTES: usize = 256;
/// So many probes in a row that find no worker show that the rest will not either.
const PROBE_MISSES: usize = 8;

/// A job or a prelude.
pub trait Work {
    fn ticket(&self) -> Ticket;
    fn steps(&self) -> usize;
    fn bytes(&self) -> usize;
    /// The seal of its first request.
    fn request(&self) -> Seal;
}

pub struct Batch<W> {
    pub demand: Demand,
    pub build: BuildId,
    pub crew: Crew,
    pub cost: Cost,
    pub work: Vec<W>,
}

pub struct Queue<W> {
    by_demand: BTreeMap<Demand, VecDeque<(Cost, W)>>,
    /// Each with the time from which its worker must have been heard.
    probes: VecDeque<(Demand, Moment, W)>,
}

impl<W: Work> Queue<W> {
    pub fn new() -> Self {
        Self { by_demand: BTreeMap::new(), probes: VecDeque::new() }
    }

    pub fn push(&mut self, mut demand: Demand, cost: Cost, work: W) {
        demand.is_costly = cost.computing >= COSTLY_STEP * work.steps() as u32;
        self.by_demand.entry(demand).or_default().push_back((cost, work));
    }

    pub fn push_probe(&mut self, pool: &Pool, hazards: &Hazards, mut demand: Demand, work: W) {
        demand.shunned.extend(hazards.accusers(work.request()));
        let since = pool.now().max(hazards.not_before(work.request()));
        self.probes.push_back((demand, since, work));
    }

    pub fn is_empty(&self) -> bool {
        self.by_demand.is_empty() && self.probes.is_empty()
    }

    pub fn retain(&mut self, keep: impl Fn(Ticket) -> bool) {
        self.by_demand.values_mut().for_each(|queue| queue.retain(|(_, work)| keep(work.ticket())));
        self.by_demand.retain(|_, queue| !queue.is_empty());
        self.probes.retain(|(.., work)| keep(work.ticket()));
    }

    /// The next batch for which `workers` can be drawn, or the next probe.
    pub fn next(&mut self, pool: &mut Pool, workers: usize) -> Option<Batch<W>> {
        self.next_probe(pool).or_else(|| self.next_batch(pool, workers))
    }

    fn next_batch(&mut self, pool: &mut Pool, workers: usize) -> Option<Batch<W>> {
        // Retries sort last and are the oldest work, so they go first.
        let (demand, queue, (build, crew)) = self
            .by_demand
            .iter_mut()
            .rev()
            .find_map(|(d, queue)| Some((d.clone(), queue, pool.draw(d, workers).ok()?)))?;
        let (mut steps, mut bytes, mut cost, mut work) = (0, 0, Cost::default(), Vec::new());
        while steps < BATCH_STEPS
            && bytes < BATCH_BYTES
            && let Some((more, next)) = queue.pop_front_if(|(more, _)| {
                work.is_empty() || cost.computing + more.computing <= BATCH_COMPUTING
            })
        {
            (steps, bytes) = (steps + next.steps(), bytes + next.bytes());
            cost += more;
            work.push(next);
        }
        pool.count_steps(steps);
        if queue.is_empty() {
            self.by_demand.remove(&demand);
        }
        Some(Batch { demand, build, crew, cost, work })
    }

    fn next_probe(&mut self, pool: &mut Pool) -> Option<Batch<W>> {
        let mut misses = 0;
        for (at, (demand, since, _)) in self.probes.iter_mut().enumerate() {
            if !pool.clock.reached(*since) {
                continue;
            }
            pool.survey(*since);
            demand.probe_since = Some(*since);
            if let Ok((build, crew)) = pool.draw(demand, 1) {
                let (demand, _, work) = self.probes.remove(at)?;
                return Some(Batch {
                    demand,
                    build,
                    crew,
                    cost: Cost::default(),
                    work: vec![work],
                });
            }
            misses += 1;
            if misses == PROBE_MISSES {
                break;
            }
        }
        None
    }
}

impl Work for Job {
    fn ticket(&self) -> Ticket {
        self.ticket
    }

    fn steps(&self) -> usize {
        self.run.steps.len()
    }

    fn bytes(&self) -> usize {
        let record = self.run.record.as_ref().map_or(0, |record| record.value.len());
        record + self.run.steps.iter().map(step_bytes).sum::<usize>()
    }

    fn request(&self) -> Seal {
        self.run.steps.first().map(|step| step.request.subject.seal).unwrap_or_default()
    }
}

impl Work for Prelude {
    fn ticket(&self) -> Ticket {
        self.ticket
    }

    fn steps(&self) -> usize {
        1
    }

    fn bytes(&self) -> usize {
        request_bytes(&self.request)
    }

    fn request(&self) -> Seal {
        self.request.subject.seal
    }
}

/// How many of a run's first steps fit in one dispatch. It is never less than one.
pub fn steps_that_fit(steps: &[StepSpec]) -> usize {
    let mut bytes = 0;
    let has_room = |step: &&StepSpec| {
        let room = bytes < BATCH_BYTES;
        bytes += step_bytes(step);
        room
    };
    steps.iter().take_while(has_room).count()
}

fn step_bytes(step: &StepSpec) -> usize {
    request_bytes(&step.request) + step.events().iter().map(Event::size).sum::<usize>()
}

fn request_bytes(request: &Request) -> usize {
    FRAMING_BYTES + request.subject.entity.as_str().len() + request.body.len()
}
