//! Gives [`Calls`] a clock, a timer and one task for each link.
//!
//! A caller's own thread encodes its request into the link's queue, and a link's task finishes
//! the calls whose replies it reads, so no call passes through a queue or a third task.

mod link;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use twinrun_net::{Dialer, QUEUE_BYTES, Sender};
use twinrun_proto::client::{Call, ToClient};
use twinrun_proto::view::View;
use twinrun_proto::{Moment, NodeId, ShardId};

use crate::calls::{Calls, Topic};
use crate::{Answer, Error, Patience, Question};

/// Calls past this backlog are not queued, and go out with their next resend. Otherwise a burst
/// would close the link, and be sent whole again on the next one.
const BACKLOG_BYTES: usize = QUEUE_BYTES / 2;

pub type Callback = Box<dyn FnOnce(Result<Answer, Error>) + Send>;

/// Finds the answer to each question of a client that has no links.
pub type Relay = Box<dyn Fn(Question, Patience, Callback) + Send + Sync>;

enum Transport {
    Links(Dialer),
    Relay(Relay),
}

/// Ends the driver's tasks when it is dropped.
pub(crate) struct Running(pub Arc<Driver>, Option<AbortHandle>);

pub(crate) struct Driver {
    transport: Transport,
    /// The keeper that gave the first view, and the address at which it did.
    pub seed: Option<(NodeId, String)>,
    /// If set, links are kept only to the replicas of this shard and of the directory.
    only: Option<ShardId>,
    epoch: Instant,
    timer_moved: Notify,
    view_changed: Notify,
    state: Mutex<State>,
}

struct State {
    calls: Calls<Callback>,
    senders: BTreeMap<NodeId, Sender<Call>>,
    /// When the timer next fires.
    armed: Moment,
    view_version: u64,
    dice: StdRng,
}

impl Running {
    pub fn start(
        view: Arc<View>,
        dialer: Dialer,
        seed: Option<(NodeId, String)>,
        only: Option<ShardId>,
    ) -> Self {
        let dialer = dialer.bound_to(view.history);
        let driver = Driver::new(view, Transport::Links(dialer), rand::random());
        let driver = Arc::new(Driver { seed, only, ..driver });
        let tasks = driver.clone();
        let task = Handle::current().spawn(async move {
            tokio::join!(tasks.keep_time(), tasks.keep_links());
        });
        Self(driver, Some(task.abort_handle()))
    }

    pub fn relayed(view: Arc<View>, relay: Relay, entropy: [u8; 32]) -> Self {
        Self(Arc::new(Driver::new(view, Transport::Relay(relay), entropy)), None)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.1.iter().for_each(AbortHandle::abort);
    }
}

impl Driver {
    fn new(view: Arc<View>, transport: Transport, entropy: [u8; 32]) -> Self {
        let mut dice = StdRng::from_seed(entropy);
        Self {
            transport,
            seed: None,
            only: None,
            epoch: Instant::now(),
            timer_moved: Notify::new(),
            view_changed: Notify::new(),
            state: Mutex::new(State {
                view_version: view.version,
                calls: Calls::new(view, dice.random()),
                senders: BTreeMap::new(),
                armed: Moment::NEVER,
                dice,
            }),
        }
    }

    pub fn dialer(&self) -> Option<&Dialer> {
        match &self.transport {
            Transport::Links(dialer) => Some(dialer),
            Transport::Relay(_) => None,
        }
    }

    pub fn draw(&self) -> u64 {
        self.state.lock().dice.random()
    }

    pub fn submit(
        &self,
        question: Question,
        topic: Option<Topic>,
        patience: Patience,
        done: Callback,
    ) {
        match &self.transport {
            Transport::Links(_) => {
                self.step(|calls, now| calls.submit_on(now, question, topic, patience, done))
            }
            Transport::Relay(relay) => relay(question, patience, done),
        }
    }

    pub fn now(&self) -> Moment {
        Moment(0) + self.epoch.elapsed()
    }

    pub fn inspect<R>(&self, look: impl FnOnce(&Calls<Callback>) -> R) -> R {
        look(&self.state.lock().calls)
    }

    /// Gives the core an input, and does all that it then asks for.
    pub fn step(&self, input: impl FnOnce(&mut Calls<Callback>, Moment)) {
        self.step_state(|state, now| input(&mut state.calls, now));
    }

    fn step_state(&self, input: impl FnOnce(&mut State, Moment)) {
        let now = self.now();
        let finished: Vec<_> = {
            let state = &mut *self.state.lock();
            input(state, now);
            let State { calls, senders, armed, view_version, .. } = state;
            calls.drain_sends(|link, call| {
                if let Some(sender) = senders.get(&link).filter(|it| it.queued() < BACKLOG_BYTES) {
                    sender.send(call);
                }
            });
            if calls.next_wake() < *armed {
                *armed = calls.next_wake();
                self.timer_moved.notify_one();
            }
            if calls.view().version != *view_version {
                *view_version = calls.view().version;
                self.view_changed.notify_one();
            }
            std::iter::from_fn(|| calls.poll_finished()).collect()
        };
        // Outside the lock, because a callback may call the client.
        for (done, result) in finished {
            done(result);
        }
    }

    pub fn link_up(&self, link: NodeId, sender: Sender<Call>) {
        self.step_state(|state, now| {
            state.calls.handle_link_up(now, link);
            state.senders.insert(link, sender);
        });
    }

    pub fn receive(&self, link: NodeId, message: ToClient) {
        self.step(|calls, now| calls.handle_message(now, link, message));
    }

    /// `refusal` is set if the keeper is there, and will not have this client.
    pub fn link_lost(&self, link: NodeId, refusal: Option<String>) {
        self.step_state(|state, now| {
            state.senders.remove(&link);
            match refusal {
                Some(why) => state.calls.handle_link_refused(now, link, why),
                None => state.calls.handle_link_lost(now, link),
            }
        });
    }

    async fn keep_time(&self) {
        loop {
            let wake = {
                let mut state = self.state.lock();
                state.armed = state.calls.next_wake();
                state.armed
            };
            if wake == Moment::NEVER {
                self.timer_moved.notified().await;
                continue;
            }
            let at = self.epoch + Duration::from_micros(wake.0);
            if tokio::time::timeout_at(at, self.timer_moved.notified()).await.is_err() {
                self.step(Calls::handle_timeout);
            }
        }
    }

    /// Runs one task for each link that the view calls for.
    async fn keep_links(self: &Arc<Self>) {
        let mut tasks = tokio::task::JoinSet::new();
        let mut kept = BTreeMap::<NodeId, AbortHandle>::new();
        loop {
            let wanted: Vec<NodeId> = self.inspect(|calls| {
                let view = calls.view();
                let serves = |link: &NodeId, shard| view.replicas(shard).any(|it| it == *link);
                // Only the directory's view can show that an entity's type does not exist.
                calls
                    .links()
                    .filter(|link| {
                        self.only.is_none_or(|shard| {
                            serves(link, shard) || serves(link, ShardId::DIRECTORY)
                        })
                    })
                    .collect()
            });
            for (link, task) in kept.extract_if(.., |link, _| wanted.binary_search(link).is_err()) {
                task.abort();
                self.link_lost(link, None);
            }
            for link in wanted {
                kept.entry(link).or_insert_with(|| tasks.spawn(link::keep_up(self.clone(), link)));
            }
            self.view_changed.notified().await;
        }
    }
}
