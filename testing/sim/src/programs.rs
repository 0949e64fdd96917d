//! Runs the production code that is written for Tokio, such as the archiver and an operator's commands.
//!
//! Each program has a runtime whose clock is paused, and moves only when the program is given a turn.
//! One of the simulated clients puts its questions.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use tokio::runtime::Runtime;
use tokio::task::{JoinHandle, LocalSet};
use twinrun_client::{Answer, Callback, Client, Error, Patience, Question};
use twinrun_proto::Moment;
use twinrun_proto::proof::Statement;

use crate::hosts::{Chore, Job, Purpose};
use crate::world::{Event, Mail};
use crate::{Cluster, Host};

/// Tokio's timers are no finer.
const TICK: Duration = Duration::from_millis(1);
/// A runtime does not say when its next timer is due, so an idle program gets a turn this often.
const LONGEST_REST: Duration = Duration::from_millis(64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProgramId(u64);

#[derive(Default)]
pub(crate) struct Programs {
    running: BTreeMap<ProgramId, Program>,
    started: u64,
}

struct Program {
    tasks: LocalSet,
    main: JoinHandle<()>,
    runtime: Runtime,
    client: Client,
    /// The index of the simulated client that asks for it.
    asker: usize,
    /// The keeper whose archiver it is.
    keeper: Option<Host>,
    unasked: Arc<Mutex<Vec<(Question, Patience, Callback)>>>,
    open: slab::Slab<Callback>,
    last_turn: Moment,
    next_turn: Moment,
    rest: Duration,
}

impl Cluster {
    /// Runs an operator's command to its end. `None` if it takes longer than `limit`, and is killed.
    pub(crate) fn command<T: 'static>(
        &mut self,
        limit: Duration,
        command: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> Option<T> {
        let result = Rc::new(RefCell::new(None));
        let slot = result.clone();
        let id = self.start_program(None, async move |client| {
            slot.replace(Some(command(client).await));
        });
        self.run_until(limit, |_| result.borrow().is_some());
        self.programs.running.remove(&id);
        result.take()
    }

    /// A keeper's program stops while that keeper is paused, and the keeper exits when it returns.
    pub(crate) fn start_program(
        &mut self,
        keeper: Option<Host>,
        main: impl AsyncFnOnce(Client) + 'static,
    ) -> ProgramId {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().expect("it opens no file");
        let unasked = Arc::<Mutex<Vec<_>>>::default();
        let (outbox, asker) = (unasked.clone(), keeper.map_or(0, Host::index) % self.clients.len());
        let relay = move |question, patience, done| outbox.lock().push((question, patience, done));
        let view = self.clients[asker].calls.view().clone();
        let client = Client::relayed(view, Box::new(relay), self.world.dice.random());
        let (tasks, own) = (LocalSet::new(), client.clone());
        let program = Program {
            main: tasks.spawn_local(async move { main(own).await }),
            tasks,
            runtime,
            client,
            asker,
            keeper,
            unasked,
            open: Default::default(),
            last_turn: self.world.now,
            next_turn: Moment::NEVER,
            rest: TICK,
        };
        self.programs.started += 1;
        let id = ProgramId(self.programs.started);
        self.programs.running.insert(id, program);
        self.plan_turn(id, TICK);
        id
    }

    pub(crate) fn end_programs_of(&mut self, keeper: Host) {
        self.programs.running.retain(|_, program| program.keeper != Some(keeper));
    }

    pub(crate) fn answer_program(
        &mut self,
        id: ProgramId,
        question: usize,
        result: Result<Answer, Error>,
    ) {
        if let Some(program) = self.programs.running.get_mut(&id) {
            program.open.remove(question)(result);
            self.plan_turn(id, TICK);
        }
    }

    pub(crate) fn give_turn(&mut self, id: ProgramId) {
        let now = self.world.now;
        let Some(program) = self.programs.running.get_mut(&id).filter(|it| it.next_turn == now)
        else {
            return;
        };
        program.next_turn = Moment::NEVER;
        let (keeper, asker, rest) = (program.keeper, program.asker, program.rest);
        if keeper.is_some_and(|keeper| !self.may_archive(keeper)) {
            return self.plan_turn(id, LONGEST_REST);
        }
        self.head_events(|world| {
            keeper.map_or("operator".into(), |it| world.process(it).name.to_string())
        });
        let program = self.programs.running.get_mut(&id).expect("it has just been found");
        let view = self.clients[asker].calls.view();
        if view.version > program.client.view().version {
            program.client.adopt_view(view, view.seal());
        }
        let jobs = program.run_until(now, id);
        if program.has_ended() {
            self.programs.running.remove(&id);
            return keeper.into_iter().for_each(|keeper| self.kill(keeper));
        }
        self.plan_turn(id, if jobs.is_empty() { (2 * rest).min(LONGEST_REST) } else { TICK });
        for job in jobs {
            self.overhear(&job.question);
            self.stop_before_cut(&job.question);
            self.deliver(
                self.clients[asker].host.port(0),
                Mail::Chore(Chore::Submit(Box::new(job))),
            );
        }
    }

    fn plan_turn(&mut self, id: ProgramId, rest: Duration) {
        let program = self.programs.running.get_mut(&id).expect("only a running program rests");
        program.rest = rest;
        if self.world.now + rest < program.next_turn {
            program.next_turn = self.world.now + rest;
            self.world.schedule(program.next_turn, Event::Turn(id));
        }
    }
}

impl Program {
    /// Brings its clock up to this time, and gives the questions that it has asked.
    fn run_until(&mut self, now: Moment, id: ProgramId) -> Vec<Job> {
        let ticks = |moment: Moment| (moment - Moment(0)).as_millis() as u32;
        let passed = ticks(now) - ticks(std::mem::replace(&mut self.last_turn, now));
        self.tasks.block_on(&self.runtime, async {
            tokio::time::advance(TICK * passed.saturating_sub(1)).await;
            // A paused clock moves on only once all tasks wait.
            tokio::time::sleep(TICK).await;
        });
        let unasked = std::mem::take(&mut *self.unasked.lock());
        let job = |(question, patience, done)| Job {
            question,
            patience,
            purpose: Purpose::Program(id, self.open.insert(done)),
        };
        unasked.into_iter().map(job).collect()
    }

    fn has_ended(&mut self) -> bool {
        let has_ended = self.main.is_finished();
        if has_ended && let Err(failed) = self.runtime.block_on(&mut self.main) {
            std::panic::resume_unwind(failed.into_panic());
        }
        has_ended
    }
}
