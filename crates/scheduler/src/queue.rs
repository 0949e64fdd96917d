//! Work that waits for workers, gathered into batches.

use std::collections::VecDeque;

use twinrun_proto::incident::Suspect;
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::{BuildId, Moment, ShardId};

use super::hazard::Hazards;
use super::pool::{Cost, Demand, Pool};
use super::{Crew, JobStep, Ticket};
use crate::timing::{BATCH_COMPUTING, COSTLY_STEP};

/// A batch is closed at this size, as a larger flush ends sooner when crews share it.
const BATCH_STEPS: usize = 256;
/// One large state must not make every later batch start large.
const MOST_ROOM_BYTES: usize = 64 << 10;
/// So many probes in a row that find no worker show that the rest will not either.
const PROBE_MISSES: usize = 8;

/// Jobs or preludes that will share a message.
pub trait Work {
    fn with_room_for(size: Size) -> Self;
    fn tickets(&self) -> impl Iterator<Item = Ticket>;

    /// The first one's.
    fn ticket(&self) -> Ticket {
        self.tickets().next().expect("a batch is never empty")
    }

    fn jobs(&self) -> usize;
    fn steps(&self) -> usize;
    fn bytes(&self) -> usize;
    /// Leaves out those of a shard.
    fn cancel(&mut self, shard: ShardId);
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub jobs: usize,
    pub steps: usize,
    pub bytes: usize,
}

impl Size {
    /// What the next batch should have room for, so that its columns seldom move as they grow.
    fn after(self, work: &impl Work) -> Self {
        let next = |usual: usize, last: usize| (last + last / 4).max(usual - usual / 8);
        Self {
            jobs: next(self.jobs, work.jobs()),
            steps: next(self.steps, work.steps()),
            bytes: next(self.bytes, work.bytes()).min(MOST_ROOM_BYTES),
        }
    }
}

pub struct Batch<W> {
    pub demand: Demand,
    pub build: BuildId,
    pub crew: Crew,
    pub cost: Cost,
    pub work: W,
}

pub struct Queue<W> {
    /// In their order. There are few, and nearly all work has the first.
    by_demand: Vec<(Demand, VecDeque<(Cost, W)>)>,
    /// Each with the time from which its worker must have been heard.
    probes: VecDeque<(Demand, Moment, W)>,
    /// By [`sort_of`].
    usual: [Size; 3],
}

impl<W: Work> Queue<W> {
    pub fn new() -> Self {
        Self { by_demand: Vec::new(), probes: VecDeque::new(), usual: Default::default() }
    }

    /// The batch to which so many `steps` of this cost are to be added.
    #[inline]
    pub fn batch_for(&mut self, mut demand: Demand, cost: Cost, steps: usize) -> &mut W {
        demand.is_costly = cost.computing >= COSTLY_STEP * steps as u32;
        let at = match self.by_demand.first().is_some_and(|(first, _)| *first == demand) {
            true => 0,
            false => self.place_of(demand),
        };
        let (demand, batches) = &mut self.by_demand[at];
        let has_room = |(so_far, work): &(Cost, W)| {
            work.steps() < BATCH_STEPS
                && work.bytes() < BATCH_BYTES
                && so_far.computing + cost.computing <= BATCH_COMPUTING
        };
        if !batches.back().is_some_and(has_room) {
            batches.push_back((Cost::default(), W::with_room_for(self.usual[sort_of(demand)])));
        }
        let (so_far, work) = batches.back_mut().expect("one has room");
        *so_far += cost;
        work
    }

    fn place_of(&mut self, demand: Demand) -> usize {
        self.by_demand.binary_search_by(|(it, _)| it.cmp(&demand)).unwrap_or_else(|at| {
            self.by_demand.insert(at, (demand, VecDeque::with_capacity(1)));
            at
        })
    }

    pub fn push_probe(
        &mut self,
        pool: &Pool,
        hazards: &Hazards,
        mut demand: Demand,
        (suspect, work): (Suspect, W),
    ) {
        demand.shunned.extend(hazards.accusers(pool.now(), suspect));
        let since = pool.now().max(hazards.not_before(suspect.request));
        self.probes.push_back((demand, since, work));
    }

    pub fn is_empty(&self) -> bool {
        self.by_demand.is_empty() && self.probes.is_empty()
    }

    pub fn cancel(&mut self, shard: ShardId) {
        let is_left = |work: &mut W| {
            work.cancel(shard);
            work.steps() > 0
        };
        self.by_demand.retain_mut(|(_, batches)| {
            batches.retain_mut(|(_, work)| is_left(work));
            !batches.is_empty()
        });
        self.probes.retain_mut(|(.., work)| is_left(work));
    }

    /// Takes out the retries that no crew is left for, as they would hold up their entities.
    pub fn take_stranded(&mut self, pool: &Pool) -> Vec<Ticket> {
        let mut stranded = Vec::new();
        for (_, batches) in self.by_demand.extract_if(.., |(it, _)| pool.lacks_fresh_crew(it)) {
            stranded.extend(batches.iter().flat_map(|(_, work)| work.tickets()));
        }
        self.probes.retain(|(demand, _, work)| {
            let is_stranded = pool.lacks_fresh_crew(demand);
            stranded.extend(work.tickets().filter(|_| is_stranded));
            !is_stranded
        });
        stranded
    }

    /// The next batch for which `workers` can be drawn, or the next probe.
    pub fn next(&mut self, pool: &mut Pool, workers: usize) -> Option<Batch<W>> {
        self.next_probe(pool).or_else(|| self.next_batch(pool, workers))
    }

    fn next_batch(&mut self, pool: &mut Pool, workers: usize) -> Option<Batch<W>> {
        // Retries sort last and are the oldest work, so they go first.
        let mut demands = self.by_demand.iter().enumerate().rev();
        let (at, (build, crew)) =
            demands.find_map(|(at, (demand, _))| Some((at, pool.draw(demand, workers).ok()?)))?;
        let (demand, queue) = &mut self.by_demand[at];
        let (cost, work) = queue.pop_front()?;
        pool.count_steps(work.steps());
        self.usual[sort_of(demand)] = self.usual[sort_of(demand)].after(&work);
        let demand = if queue.is_empty() { self.by_demand.remove(at).0 } else { demand.clone() };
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
                return Some(Batch { demand, build, crew, cost: Cost::default(), work });
            }
            misses += 1;
            if misses == PROBE_MISSES {
                break;
            }
        }
        None
    }
}

/// Batches of one sort are alike in size. Costly handlers keep thousands of small ones open.
fn sort_of(demand: &Demand) -> usize {
    if demand.is_costly { 2 } else { usize::from(demand.crew.is_some()) }
}

/// How many of a run's first steps fit in one dispatch. It is never less than one.
#[inline]
pub fn steps_that_fit(steps: &[JobStep]) -> usize {
    if steps.len() == 1 {
        return 1;
    }
    let mut bytes = 0;
    let has_room = |step: &&JobStep| {
        let room = bytes < BATCH_BYTES;
        bytes += step.bytes();
        room
    };
    steps.iter().take_while(has_room).count()
}
