//! The copies, and the keeper's part in one attempt: dispatching, relaying and comparing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::atomic::Wanted;
use twinrun_proto::difference::Difference;
use twinrun_proto::fault::Faults;
use twinrun_proto::limits::ATTEMPT_TIME;
use twinrun_proto::outcome::{AttemptId, Ending, Member, Outcome};
use twinrun_proto::request::Record;
use twinrun_proto::shared::{SharedTable, SharedUpdate};
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_proto::worker::{
    Dispatch, Events, FromWorker, Preludes, Replay, Run, Stamp, Step, ToWorker,
};
use twinrun_proto::{
    BuildId, Incarnation, MachineId, Moment, Name, NodeId, Now, Sealed, ShardId, Timestamp, codec,
};

use crate::App;
use crate::engine::{Engine, Identity, LinkId, Output, TaskId};

const LINK: LinkId = LinkId(0);
const LEAD: usize = 0;
/// Enough for a handler that differs one time in four to show it all but once in 10^8.
const REPLAYS: usize = 64;

pub(super) struct Crew {
    pub clock: Timestamp,
    pub faults: Vec<Faults>,
    engines: Vec<Engine>,
    rng: ChaCha8Rng,
    attempts: u64,
    /// What the engines were last sent.
    shared: SharedTable,
}

pub(super) enum Attempted {
    /// With the index entries of a commit.
    Agreed(Ending, bytes::Bytes),
    /// The handler has called entities whose states were not on this tape.
    Borrows(Wanted, Tape),
    /// An injected fault spoiled it.
    Diverged,
    TimedOut,
}

/// Asks a fake service, and gives its answer with the delay, unless there is none.
type LookUp<'a> = dyn Fn(Name, Bytes) -> Option<(Duration, Bytes)> + 'a;

/// The last message of each engine that was asked, and the events that the lead streamed.
type Exchanged = (Vec<FromWorker>, Vec<Event>);

impl Crew {
    pub fn new(app: App, copies: usize, seed: u64, clock: Timestamp) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let faults = (0..copies).map(|_| Faults::new(rng.random())).collect();
        let mut crew = Self {
            clock,
            faults,
            engines: vec![],
            rng,
            attempts: 0,
            shared: SharedTable::default(),
        };
        crew.deploy(app);
        crew
    }

    /// The engine after the copies' has no faults, and runs the replays.
    pub fn deploy(&mut self, app: App) {
        let engine = |(number, faults)| {
            let member = Member { node: NodeId(number), machine: MachineId(number) };
            let identity = Identity { member, incarnation: Incarnation(0), build: BuildId(0) };
            Engine::new(app.clone(), identity, faults)
        };
        let faults = self.faults.iter().cloned().chain([Faults::new(0)]);
        self.engines = (0..).zip(faults).map(engine).collect();
        self.shared = SharedTable::default();
    }

    /// Sets the shared data of the attempts that follow.
    pub fn share(&mut self, table: SharedTable) {
        if table.digest() != self.shared.digest() {
            for update in SharedUpdate::between(&self.shared, &table) {
                self.tell(0..self.engines.len(), &ToWorker::Shared(Box::new(update)));
            }
            self.shared = table;
        }
    }

    /// # Panics
    /// If the handler is not deterministic.
    pub fn attempt(
        &mut self,
        mut step: Step,
        record: Option<&Record>,
        fakes: &LookUp,
    ) -> Attempted {
        let attempted = self.dispatch(step.clone(), record, fakes);
        if !matches!(attempted, Attempted::Agreed(Ending::NeedsPrelude, _)) {
            return attempted;
        }
        let attempt = self.next_attempt();
        let preludes = ToWorker::Preludes(Preludes {
            attempt,
            salt: Default::default(),
            steps: vec![step.clone()].into(),
        });
        let Some((mut answers, _)) = self.exchange(LEAD..LEAD + 1, attempt, preludes, fakes) else {
            return Attempted::TimedOut;
        };
        let Some(FromWorker::Preludes { mut ended, .. }) = answers.pop() else {
            unreachable!("preludes are answered in kind");
        };
        step.tape.events = ended.remove(0).1;
        step.tape.prelude = Some(step.tape.events.len() as u32);
        step.tape.turn = self.clock;
        self.dispatch(step, record, fakes)
    }

    fn dispatch(&mut self, mut step: Step, record: Option<&Record>, fakes: &LookUp) -> Attempted {
        let (attempt, lead) = (self.next_attempt(), NodeId(LEAD as u32));
        let runs = vec![Run { record: record.cloned(), steps: vec![step.clone().into()] }];
        let dispatch = ToWorker::Dispatch(Arc::new(
            Dispatch::new(
                attempt,
                BuildId(0),
                Stamp { clock: self.clock, seed: step.tape.seed, salt: Default::default() },
                lead,
                runs,
            )
            .with_shared(self.shared.digest()),
        ));
        let Some((answers, events)) = self.exchange(0..self.faults.len(), attempt, dispatch, fakes)
        else {
            return Attempted::TimedOut;
        };
        let outcomes = answers.iter().map(|answer| match answer {
            FromWorker::Reports { runs, .. } => runs
                .places()
                .find_map(|(_, place)| runs.outcomes_at(place).next())
                .unwrap_or_default(),
            _ => unreachable!("a dispatch is answered with reports"),
        });
        let outcomes: Vec<_> = (0..).map(NodeId).zip(outcomes).collect();
        let outcome: Outcome = codec::decode(outcomes[LEAD].1).expect("an engine made it");
        let (entries, ending) = (outcome.index_entries(), outcome.ending);
        let difference = match (Difference::of_outcomes(&outcomes), ending) {
            (Some(difference), _) => difference,
            (None, Ending::BadInput { .. }) => return Attempted::Diverged,
            (None, Ending::OffTape { call, made }) => Difference {
                place: format!("call #{call}, which is not the one that an earlier run recorded"),
                values: vec![(lead, made)],
            },
            (None, Ending::Borrow(wanted)) => return Attempted::Borrows(*wanted, step.tape),
            (None, ending) => return Attempted::Agreed(ending, entries),
        };

        step.tape.events.extend(events);
        let injected = self.faults.iter().any(|faults| !faults.list().is_empty());
        let of_replays = self.compare_replays(&step, record, fakes);
        let Some(Difference { place, values }) = of_replays.or((!injected).then_some(difference))
        else {
            return Attempted::Diverged;
        };
        let values: String =
            values.iter().map(|(_, value)| format!("\n  one copy: {value}")).collect();
        let (entity, handler) = (&step.request.subject.entity, &step.request.handler);
        panic!(
            "{handler} on {entity} is not deterministic. Its copies differ at {place}:{values}\n\
             Take the time, random numbers and threads from the context, and do not depend on the \
             order of a HashMap or a HashSet."
        );
    }

    fn compare_replays(
        &mut self,
        step: &Step,
        record: Option<&Record>,
        fakes: &LookUp,
    ) -> Option<Difference> {
        let (clock, trusted) = (self.clock, self.faults.len());
        let mut replay = || {
            let attempt = self.next_attempt();
            let replay = Box::new(Replay { attempt, record: record.cloned(), step: step.clone() });
            let answers = self.exchange(
                trusted..trusted + 1,
                attempt,
                ToWorker::Replay(replay, Default::default(), self.shared.digest()),
                fakes,
            );
            self.clock = clock;
            match answers?.0.pop()? {
                FromWorker::Replayed(replayed) => Some(replayed.calls),
                _ => None,
            }
        };
        let first = replay()?;
        (0..REPLAYS).find_map(|_| {
            let found = Difference::of_calls(&[(NodeId(0), &first), (NodeId(1), &replay()?)])?;
            Some(Difference { place: "this call".into(), ..found })
        })
    }

    /// Sends one message to some engines, and serves them until each has answered it. `None` if
    /// that takes longer than an attempt may.
    fn exchange(
        &mut self,
        asked: std::ops::Range<usize>,
        attempt: AttemptId,
        message: ToWorker,
        fakes: &LookUp,
    ) -> Option<Exchanged> {
        let deadline = self.clock + ATTEMPT_TIME;
        let (mut answers, mut events) = (BTreeMap::new(), Vec::new());
        let mut finishing = BTreeMap::<(Timestamp, usize, TaskId), Observed>::new();
        self.tell(asked.clone(), &message);
        while self.clock <= deadline {
            while let Some((copy, output)) =
                asked.clone().find_map(|copy| Some((copy, self.engines[copy].poll_output()?)))
            {
                match output {
                    Output::Lookup { task, service, request, .. } => {
                        if let Some((delay, answer)) = fakes(service, request) {
                            finishing
                                .insert((self.clock + delay, copy, task), Observed::Answer(answer));
                        }
                    }
                    Output::Thread { task, work, .. } => {
                        work();
                        let took = Duration::from_micros(self.rng.random_range(1..1000));
                        finishing.insert((self.clock + took, copy, task), Observed::Done);
                    }
                    Output::Send(_, FromWorker::Events(streamed)) => {
                        events.extend_from_slice(&streamed.events);
                        self.tell(asked.clone(), &ToWorker::Events(Sealed::new(streamed)));
                    }
                    Output::Send(_, FromWorker::Waiting { .. } | FromWorker::Overdue { .. })
                    | Output::Cancel(_)
                    | Output::Stall(_) => {}
                    Output::SaveFences(_) => unreachable!("no keeper here shows a fence"),
                    Output::Send(_, answer) => {
                        answers.insert(copy, answer);
                        if copy == LEAD {
                            let closed =
                                Events { attempt, run: 0, step: 0, first: 0, events: vec![] };
                            self.tell(asked.clone(), &ToWorker::Events(Sealed::new(closed)));
                        }
                    }
                }
            }
            if answers.len() == asked.len() {
                return Some((answers.into_values().collect(), events));
            }
            self.pass_time(&mut finishing, deadline + Duration::from_micros(1));
        }
        self.tell(asked.clone(), &ToWorker::Cancel(attempt));
        asked.for_each(|copy| while self.engines[copy].poll_output().is_some() {});
        None
    }

    /// Moves the clock to the next thing that happens, but not past `limit`.
    fn pass_time(
        &mut self,
        finishing: &mut BTreeMap<(Timestamp, usize, TaskId), Observed>,
        limit: Timestamp,
    ) {
        let wakes = self.engines.iter().map(|engine| Timestamp(engine.next_wake().0));
        self.clock = wakes.chain(finishing.keys().map(|key| key.0).take(1)).fold(limit, Ord::min);
        let now = self.now();
        match finishing.first_entry().filter(|next| next.key().0 <= now.wall) {
            Some(next) => {
                let ((_, copy, task), observed) = next.remove_entry();
                self.engines[copy].finish(now, task, observed);
            }
            None => self.engines.iter_mut().for_each(|engine| engine.wake(now)),
        }
    }

    fn tell(&mut self, copies: std::ops::Range<usize>, message: &ToWorker) {
        let now = self.now();
        self.engines[copies]
            .iter_mut()
            .for_each(|engine| engine.handle(now, LINK, message.clone()));
    }

    fn now(&self) -> Now {
        Now { moment: Moment(self.clock.0), wall: self.clock }
    }

    fn next_attempt(&mut self) -> AttemptId {
        self.attempts += 1;
        AttemptId { shard: ShardId(0), term: 1, number: self.attempts }
    }
}
