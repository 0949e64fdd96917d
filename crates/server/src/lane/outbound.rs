//! The links that a lane dials: to workers, and to other keepers' lanes.
//!
//! A link is dialled when there is first something to send, and messages queue behind the dial.
//! The lane is told when the dial fails or the link breaks.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use twinrun_keeper::{Input, LaneAddress, PeerMessage};
use twinrun_net::{Backoff, DialError, Message, Outbox, Purpose, Sender, outbox};
use twinrun_proto::NodeId;
use twinrun_proto::codec;
use twinrun_proto::view::View;
use twinrun_proto::worker::{Dispatch, ToWorker};

use super::{Event, KeeperMessage, Shared, read_all};

/// A link that broke is dialled again this many times even with nothing to send. A refusal shows
/// that the process is gone, which the lane would otherwise learn only from a timeout.
const PROBES: u32 = 3;
/// A link that breaks sooner counts as a failure, or a node that hangs up would be dialled in a loop.
const SOUND_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Target {
    Keeper(LaneAddress),
    Worker(NodeId),
}

impl Target {
    fn node(self) -> NodeId {
        match self {
            Self::Keeper(LaneAddress { node, .. }) | Self::Worker(node) => node,
        }
    }
}

pub(super) struct Ended {
    target: Target,
    ending: Ending,
}

enum Ending {
    NotMade(DialError),
    Broke { after: Duration },
}

pub(super) struct Outbound {
    caller: Caller,
    keepers: HashMap<LaneAddress, Link<KeeperMessage>>,
    workers: HashMap<NodeId, Link<ToWorker>>,
    /// The last dispatch and its encoding, as each goes to a whole crew.
    last_dispatch: (Weak<Dispatch>, Vec<u8>),
}

/// The lane that dials.
#[derive(Clone)]
struct Caller {
    shared: Arc<Shared>,
    lane: u16,
}

struct Link<T> {
    /// From the start of a dial until its [`Ended`] is handled.
    open: Option<(Sender<T>, String)>,
    /// Since the last sound link.
    failures: u32,
    is_unreachable: bool,
    backoff: Backoff,
}

impl Outbound {
    pub fn new(shared: Arc<Shared>, lane: u16) -> Self {
        Self {
            caller: Caller { shared, lane },
            keepers: HashMap::default(),
            workers: HashMap::default(),
            last_dispatch: Default::default(),
        }
    }

    pub fn send_to_keeper(&mut self, view: &View, to: LaneAddress, message: PeerMessage) {
        if let Some(link) = self.keeper(view, to) {
            link.send(&KeeperMessage(message));
        }
    }

    pub fn send_to_worker(&mut self, view: &View, to: NodeId, message: &ToWorker) {
        let (mut last, mut encoded) = std::mem::take(&mut self.last_dispatch);
        match (self.worker(view, to), message) {
            (Some(link), ToWorker::Dispatch(dispatch)) => {
                if last.as_ptr() != Arc::as_ptr(dispatch) {
                    last = Arc::downgrade(dispatch);
                    encoded.clear();
                    codec::encode_into(message, &mut encoded);
                }
                link.send_encoded(message, &encoded);
            }
            (Some(link), _) => _ = link.send(message),
            (None, _) => {}
        }
        self.last_dispatch = (last, encoded);
    }

    /// Returns what the lane is to be told.
    pub fn ended(&mut self, view: &View, Ended { target, ending }: Ended) -> Input {
        let complain = |why: &DialError| {
            let (lane, node) = (self.caller.lane, view.name_of(target.node()));
            tracing::warn!(lane, node, %why, "cannot reach a node");
        };
        let failures = match target {
            Target::Keeper(to) => self.keepers.entry(to).or_default().ended(&ending, complain),
            Target::Worker(to) => self.workers.entry(to).or_default().ended(&ending, complain),
        };
        if matches!(ending, Ending::NotMade(DialError::Refused)) {
            return Input::Refused(target.node());
        }
        match target {
            _ if failures >= PROBES => {}
            Target::Keeper(to) => _ = self.keeper(view, to),
            Target::Worker(to) => _ = self.worker(view, to),
        }
        Input::LinkLost(target.node())
    }

    /// Closes the links to nodes that have left or moved.
    pub fn close_outdated(&self, view: &View) {
        self.keepers.iter().for_each(|(to, link)| link.close_if_outdated(view, to.node));
        self.workers.iter().for_each(|(to, link)| link.close_if_outdated(view, *to));
    }

    fn keeper(&mut self, view: &View, to: LaneAddress) -> Option<&Sender<KeeperMessage>> {
        let input = move |KeeperMessage(message)| Input::Keeper(to, message);
        self.keepers.entry(to).or_default().sender(&self.caller, view, Target::Keeper(to), input)
    }

    fn worker(&mut self, view: &View, to: NodeId) -> Option<&Sender<ToWorker>> {
        let input = move |message| Input::Worker(to, message);
        self.workers.entry(to).or_default().sender(&self.caller, view, Target::Worker(to), input)
    }
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        Self { open: None, failures: 0, is_unreachable: false, backoff: Backoff::default() }
    }
}

impl<Out: Message> Link<Out> {
    /// `None` if the view does not have the node.
    fn sender<In: Message + Send>(
        &mut self,
        caller: &Caller,
        view: &View,
        target: Target,
        input: impl Fn(In) -> Input + Send + 'static,
    ) -> Option<&Sender<Out>> {
        if self.open.is_none() {
            let address = view.nodes.get(&target.node())?.address.clone();
            let pause = if self.failures == 0 { Duration::ZERO } else { self.backoff.next_pause() };
            let (sender, outbox) = outbox();
            let outbox = outbox.between(&caller.shared.node, target.node());
            tokio::spawn(caller.clone().carry(pause, target, address.clone(), outbox, input));
            self.open = Some((sender, address));
        }
        self.open.as_ref().map(|(sender, _)| sender)
    }

    /// Complains once for each outage, and returns the failures in a row.
    fn ended(&mut self, ending: &Ending, complain: impl FnOnce(&DialError)) -> u32 {
        self.open = None;
        self.failures = self.failures.saturating_add(1);
        match ending {
            Ending::NotMade(why) if !self.is_unreachable => complain(why),
            Ending::Broke { after } if *after >= SOUND_AFTER => *self = Self::default(),
            _ => {}
        }
        self.is_unreachable = matches!(ending, Ending::NotMade(_));
        self.failures
    }

    fn close_if_outdated(&self, view: &View, node: NodeId) {
        if let Some((sender, address)) = &self.open
            && view.nodes.get(&node).is_none_or(|node| node.address != *address)
        {
            sender.close();
        }
    }
}

impl Caller {
    /// One link's whole life.
    async fn carry<Out: Message, In: Message + Send>(
        self,
        pause: Duration,
        target: Target,
        address: String,
        outbox: Outbox<Out>,
        input: impl Fn(In) -> Input,
    ) {
        let Self { shared, lane } = self;
        let purpose = match target {
            Target::Keeper(to) => Purpose::Peer { from: lane, to: to.lane },
            Target::Worker(_) => Purpose::Work { lane },
        };
        let dialer = shared.node.dialer();
        let dial = shared.background.spawn(async move {
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            dialer.dial(&address, Some(target.node()), purpose).await
        });
        let Ok(dialled) = dial.await else { return };
        let ending = match dialled {
            Ok(link) => {
                let (shared, made) = (&shared, Instant::now());
                let deliver = move |message| shared.tell(lane, Event::Input(input(message)));
                read_all(link.peer.clone(), link.attach(outbox), deliver).await;
                Ending::Broke { after: made.elapsed() }
            }
            Err(why) => Ending::NotMade(why),
        };
        shared.tell(lane, Event::Ended(Ended { target, ending }));
    }
}
