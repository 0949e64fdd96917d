//! A cluster whose workers run the puppets, and what a script does with it.

use std::time::Duration;

use twinrun_client::{Answer, Error, Invocation, Patience, Query, Question};
use twinrun_handler::App;
use twinrun_proto::proof::End;
use twinrun_proto::view::Change;
use twinrun_proto::{BuildId, Entity};

use super::puppets::{Step, app};
use crate::hosts::{Job, Purpose};
use crate::{Cluster, Plan};

pub const SECOND: Duration = Duration::from_secs(1);
pub const PATIENCE: Patience = Patience::yielding(Duration::from_secs(20));

pub fn one_schema(build: BuildId) -> App {
    if build == BuildId(2) { app::<2, 1>() } else { app::<1, 1>() }
}

/// Only build 2 has schema 2.
pub fn two_schemas(build: BuildId) -> App {
    if build == BuildId(2) { app::<2, 2>() } else { app::<1, 1>() }
}

/// One shard, and so many workers of build 1, which is active, of build 2, and so on.
pub fn stage(program: fn(BuildId) -> App, workers: &[usize]) -> Cluster {
    stage_on(Plan::calm(0), program, workers)
}

pub fn stage_on(mut plan: Plan, program: fn(BuildId) -> App, workers: &[usize]) -> Cluster {
    plan.workers = workers.iter().sum();
    plan.worker_machines = plan.workers;
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    let builds = (1..).zip(workers).flat_map(|(build, count)| vec![BuildId(build); *count]);
    for (host, build) in cluster.workers().into_iter().zip(builds) {
        cluster.kill(host);
        let worker = cluster.worker(host);
        (worker.program, worker.node.build) = (Some(program), Some(build));
        cluster.restart(host);
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.play("first", &[]), Ok(1));
    cluster
}

pub fn puppet(key: &str) -> Entity {
    Entity::new("puppet", key).unwrap()
}

impl Cluster {
    /// Under a new idempotency key.
    pub(crate) fn cue(&mut self, key: &str, steps: &[Step]) -> Question {
        self.record.keys += 1;
        Invocation::new(puppet(key), "play", &self.record.keys.to_string(), &steps).unwrap().into()
    }

    pub(crate) fn ask_once(&mut self, question: impl Into<Question>) -> Result<Answer, Error> {
        self.ask(PATIENCE, [question.into()]).remove(0)
    }

    /// The result of a commit, or else the whole answer as text.
    pub(crate) fn commit<R: serde::de::DeserializeOwned>(
        &mut self,
        question: impl Into<Question>,
    ) -> Result<R, String> {
        let answer = self.ask_once(question);
        if let Ok(Answer::Concluded(outcome)) = &answer
            && let End::Committed { result, .. } = &outcome.conclusion.end
        {
            return Ok(serde_json::from_slice(result).unwrap());
        }
        Err(format!("{answer:?}"))
    }

    /// Gives the build that committed the steps.
    pub(crate) fn play(&mut self, key: &str, steps: &[Step]) -> Result<u64, String> {
        let question = self.cue(key, steps);
        self.commit(question)
    }

    /// The same as a query.
    pub(crate) fn query(&mut self, key: &str, steps: &[Step]) -> Result<u64, String> {
        self.commit(Query::new(puppet(key), "rehearse", &steps).unwrap())
    }

    pub(crate) fn begin_after(&mut self, after: Duration, question: Question) {
        self.submit(after, Job { question, patience: PATIENCE, purpose: Purpose::Unheeded });
    }

    /// Has these puppets take the steps in turn, evenly over the span that begins now.
    pub(crate) fn keep_playing(
        &mut self,
        keys: &[String],
        steps: &[Step],
        count: u32,
        span: Duration,
    ) {
        for (nth, key) in (0..count).zip(keys.iter().cycle()) {
            let question = self.cue(key, steps);
            self.begin_after(span * nth / count, question);
        }
    }

    pub(crate) fn enact(&mut self, change: Change) {
        let before = self.newest_view().version;
        self.order(change);
        self.run_for(SECOND / 2);
        assert!(self.newest_view().version > before, "an order has changed nothing");
    }

    pub(crate) fn lookups_at(&self, service: &str) -> usize {
        self.outside.lookups.get(service).copied().unwrap_or(0)
    }

    pub(crate) fn has_delegated(&self) -> bool {
        self.tally().marks.contains_key("an invocation is delegated")
    }
}

pub fn crowd() -> Vec<String> {
    (0..100).map(|nth| format!("p{nth}")).collect()
}
