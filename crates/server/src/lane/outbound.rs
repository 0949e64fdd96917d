//! A lane's links to workers, and to other keepers' lanes.
//!
//! A link is dialled when there is first something to send, and messages queue behind the dial.
//! The lane is told when the dial fails or the link breaks.
//!
//! Two lanes share one link, whichever of them dialled it. TCP's acknowledgements then ride on the
//! answers, where a link for each direction would send a packet for each.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use twinrun_keeper::{Input, LaneAddress, PeerMessage};
use twinrun_net::{Connection, DialError, Message, Outbox, Purpose, Retries, Sender, outbox};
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
    retries: Retries,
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

    /// Reads a link that another lane has dialled, and answers by it too. If both have dialled, the
    /// lower keeper's link is kept, and a few messages may pass those that were sent on the other.
    pub fn adopt(&mut self, view: &View, from: LaneAddress, mut connection: Connection) {
        let (sender, outbox) = outbox();
        let link = self.keepers.entry(from).or_default();
        let is_wanted = link.open.is_none() || from.node < self.caller.shared.node.id();
        // A process that has been replaced may still call, and must not take its successor's mail.
        let is_current = |address: &String| is_at(view, from.node, address);
        if let Some(address) = connection.dialled_from.take().filter(is_current)
            && is_wanted
        {
            link.open.iter().for_each(|(superseded, _)| superseded.close());
            *link = Link { open: Some((sender, address)), ..Link::default() };
        }
        let input = move |KeeperMessage(message)| Input::Keeper(from, message);
        tokio::spawn(self.caller.clone().carry(Target::Keeper(from), connection, outbox, input));
    }

    /// Returns what the lane is to be told, which is nothing if it was not sending by that link.
    pub fn ended(&mut self, view: &View, Ended { target, ending }: Ended) -> Option<Input> {
        let complain = |why: &DialError| {
            let (lane, node) = (self.caller.lane, view.name_of(target.node()));
            tracing::warn!(lane, node, %why, "cannot reach a node");
        };
        let failures = match target {
            Target::Keeper(to) => self.keepers.entry(to).or_default().ended(&ending, complain),
            Target::Worker(to) => self.workers.entry(to).or_default().ended(&ending, complain),
        }?;
        if matches!(ending, Ending::NotMade(DialError::Refused)) {
            return Some(Input::Refused(target.node()));
        }
        match target {
            _ if failures >= PROBES => {}
            Target::Keeper(to) => _ = self.keeper(view, to),
            Target::Worker(to) => _ = self.worker(view, to),
        }
        Some(Input::LinkLost(target.node()))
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
        Self { open: None, failures: 0, is_unreachable: false, retries: Retries::default() }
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
            let pause = if self.failures == 0 { Duration::ZERO } else { self.retries.next_pause() };
            let (sender, outbox) = outbox();
            let outbox = outbox.between(&caller.shared.node, target.node());
            tokio::spawn(caller.clone().dial(pause, target, address.clone(), outbox, input));
            self.open = Some((sender, address));
        }
        self.open.as_ref().map(|(sender, _)| sender)
    }

    /// Complains once for each outage, and returns the failures in a row.
    fn ended(&mut self, ending: &Ending, complain: impl FnOnce(&DialError)) -> Option<u32> {
        self.open.take_if(|(sender, _)| sender.is_closed())?;
        self.failures = self.failures.saturating_add(1);
        match ending {
            Ending::NotMade(why) if !self.is_unreachable => complain(why),
            Ending::Broke { after } if *after >= SOUND_AFTER => *self = Self::default(),
            _ => {}
        }
        self.is_unreachable = matches!(ending, Ending::NotMade(_));
        Some(self.failures)
    }

    fn close_if_outdated(&self, view: &View, node: NodeId) {
        if let Some((sender, address)) = &self.open
            && !is_at(view, node, address)
        {
            sender.close();
        }
    }
}

fn is_at(view: &View, node: NodeId, address: &str) -> bool {
    view.nodes.get(&node).is_some_and(|node| node.address == address)
}

impl Caller {
    async fn dial<Out: Message, In: Message + Send>(
        self,
        pause: Duration,
        target: Target,
        address: String,
        outbox: Outbox<Out>,
        input: impl Fn(In) -> Input,
    ) {
        let (shared, lane) = (&self.shared, self.lane);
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
        match dial.await {
            Ok(Ok(link)) => self.carry(target, link, outbox, input).await,
            Ok(Err(why)) => {
                shared.tell(lane, Event::Ended(Ended { target, ending: Ending::NotMade(why) }))
            }
            Err(_stopping) => {}
        }
    }

    /// Carries messages both ways until the link ends.
    async fn carry<Out: Message, In: Message + Send>(
        self,
        target: Target,
        link: Connection,
        outbox: Outbox<Out>,
        input: impl Fn(In) -> Input,
    ) {
        let (shared, lane, made) = (&self.shared, self.lane, Instant::now());
        let deliver = move |message| shared.tell(lane, Event::Input(input(message)));
        read_all(link.peer.clone(), link.attach(outbox), deliver).await;
        let ending = Ending::Broke { after: made.elapsed() };
        shared.tell(lane, Event::Ended(Ended { target, ending }));
    }
}
