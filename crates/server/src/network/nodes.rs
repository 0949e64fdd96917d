//! The links to workers and to other keepers.
//!
//! A link is dialled when there is first something to send, and messages queue behind the dial.
//! Every lane is told when the dial fails or the link breaks.
//!
//! Two keepers share one link, whichever of them dialled it. TCP's acknowledgements then ride on the
//! answers, where a link for each direction would send a packet for each.
//!
//! A keeper that calls from an address which the view does not list is answered only while the listed
//! one cannot be reached. Either of the two views may be out of date, and the directory may need this
//! very link to put that right.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use twinrun_keeper::Input;
use twinrun_net::{Connection, DialError, Message, Outbox, Purpose, Retries, Sender, outbox};
use twinrun_proto::NodeId;
use twinrun_proto::view::View;
use twinrun_proto::worker::{FromWorker, ToWorker};

use super::{KeeperMessage, Network, Party, Source, seeking};

/// A link that broke is dialled again this many times even with nothing to send. A refusal shows
/// that the process is gone, which the lanes would otherwise learn only from a timeout.
const PROBES: u32 = 3;
/// A link that breaks sooner counts as a failure, or a node that hangs up would be dialled in a loop.
const SOUND_AFTER: Duration = Duration::from_secs(1);
/// Four of a transfer's nine hops are between keepers that share a shard, and those links are few. So
/// together they may be written this often, which is sooner than other links are.
const PARTNER_WRITE_EVERY: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct Nodes {
    keepers: Links<KeeperMessage>,
    workers: Links<ToWorker>,
}

type Links<T> = Mutex<HashMap<NodeId, Link<T>>>;

struct Link<T> {
    /// With the address that it leads to, from the start of a dial until its end is noted.
    open: Option<(Sender<T>, String)>,
    /// A link from an address that the view does not list, for when a dial of the listed one fails.
    spare: Option<Sender<T>>,
    /// The open link is a former spare.
    is_stand_in: bool,
    /// When this keeper began its dial, if the link is its own.
    dialled: Option<Instant>,
    /// Since the last sound link.
    failures: u32,
    is_unreachable: bool,
    retries: Retries,
}

enum Ending {
    NotMade(DialError),
    Broke { after: Duration },
}

/// A kind of link, named by what this keeper sends on it.
trait Kind: Message + Send {
    type Incoming: Message + Send;
    const PURPOSE: Purpose;

    fn links(nodes: &Nodes) -> &Links<Self>;
    fn party(node: NodeId) -> Party;

    /// Runs for as long as a link does.
    fn watch(
        _: &Network,
        _: NodeId,
        _: Sender<Self>,
        _: &Source,
    ) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }
}

impl Kind for KeeperMessage {
    type Incoming = Self;
    const PURPOSE: Purpose = Purpose::Peer;

    fn links(nodes: &Nodes) -> &Links<Self> {
        &nodes.keepers
    }

    fn party(node: NodeId) -> Party {
        Party::Keeper(node)
    }

    async fn watch(network: &Network, peer: NodeId, link: Sender<Self>, source: &Source) {
        let (own, mut views) = (network.node.id(), network.view.clone());
        let send = |message| _ = link.send(&message);
        let on_silence = || network.inboxes.tell_all(&Input::Silent(peer));
        loop {
            let partners = views.borrow_and_update().partners_of(own);
            let is_partner = partners.contains(&peer);
            link.limit_gap(match is_partner {
                true => PARTNER_WRITE_EVERY * partners.len() as u32,
                false => Duration::MAX,
            });
            tokio::select! {
                () = source.hearing.watch(send, on_silence), if is_partner => {}
                () = source.hearing.answer(send), if !is_partner => {}
                Ok(()) = async { views.wait_for(|it| it.partners_of(own) != partners).await.map(drop) } => {}
            }
        }
    }
}

impl Kind for ToWorker {
    type Incoming = FromWorker;
    const PURPOSE: Purpose = Purpose::Work;

    fn links(nodes: &Nodes) -> &Links<Self> {
        &nodes.workers
    }

    fn party(node: NodeId) -> Party {
        Party::Worker(node)
    }
}

pub(super) fn keeper(network: &Arc<Network>, node: NodeId) -> Option<Sender<KeeperMessage>> {
    sender(network, node)
}

pub(super) fn worker(network: &Arc<Network>, node: NodeId) -> Option<Sender<ToWorker>> {
    sender(network, node)
}

/// Reads a link that another keeper has dialled, and answers by it too. If both have dialled, the
/// lower keeper's link is kept, and a few messages may pass those that were sent on the other.
pub(super) fn adopt(network: &Arc<Network>, from: NodeId, mut connection: Connection) {
    let ((sender, outbox), view) = (outbox(), network.view());
    let mut links = network.nodes.keepers.lock();
    let link = links.entry(from).or_default();
    // Past that race, our own dial is the surer: it reached the address that the view gives.
    let is_racing = link.dialled.is_none_or(|at| at.elapsed() < SOUND_AFTER);
    let is_wanted =
        link.open.is_none() || link.is_stand_in || from < network.node.id() && is_racing;
    // A process that has been replaced may still call, and must not take its successor's mail.
    // A caller that this view lacks is answered, or a keeper with an old view could never ask for
    // a newer one once all the keepers that it knows have left.
    let is_current =
        |address: &String| is_at(&view, from, address) || !view.nodes.contains_key(&from);
    match connection.dialled_from.take().filter(is_current) {
        Some(address) if is_wanted => {
            link.open.iter().for_each(|(superseded, _)| superseded.close());
            // The spare's caller still has its link, and so would not call again.
            let spare = link.spare.take();
            *link = Link { open: Some((sender, address)), spare, ..Link::default() };
        }
        Some(_) => {}
        None => link.spare = Some(sender),
    }
    network.link_tasks.spawn(carry(network.clone(), from, connection, outbox));
}

impl Nodes {
    pub fn close_outdated(&self, view: &View) {
        self.keepers.lock().iter().for_each(|(to, link)| link.close_if_outdated(view, *to));
        self.workers.lock().iter().for_each(|(to, link)| link.close_if_outdated(view, *to));
    }
}

/// Starts a dial if there is no link. `None` if the view does not have the node.
fn sender<K: Kind>(network: &Arc<Network>, node: NodeId) -> Option<Sender<K>> {
    let mut links = K::links(&network.nodes).lock();
    let link = links.entry(node).or_default();
    if link.open.is_none() {
        let address = network.view().nodes.get(&node)?.address.clone();
        let pause = if link.failures == 0 { Duration::ZERO } else { link.retries.next_pause() };
        let (sender, outbox) = outbox();
        let outbox = outbox.cut_by(network.node.faults(), node);
        network.background.spawn(dial(network.clone(), pause, node, address.clone(), outbox));
        (link.open, link.dialled) = (Some((sender, address)), Some(Instant::now()));
    }
    link.open.as_ref().map(|(sender, _)| sender.clone())
}

async fn dial<K: Kind>(
    network: Arc<Network>,
    pause: Duration,
    node: NodeId,
    address: String,
    outbox: Outbox<K>,
) {
    if !pause.is_zero() {
        tokio::time::sleep(pause).await;
    }
    let mut dialled = network.node.dialer().dial(&address, Some(node), K::PURPOSE).await;
    if dialled.is_err()
        && K::PURPOSE == Purpose::Peer
        && let Some(link) = seeking::dial_at_a_seed(&network.node, &network.view(), node).await
    {
        dialled = Ok(link);
    }
    match dialled {
        Ok(link) => _ = network.link_tasks.spawn(carry(network.clone(), node, link, outbox)),
        Err(why) => {
            drop(outbox);
            note_ended::<K>(&network, node, &Ending::NotMade(why));
        }
    }
}

/// Carries messages both ways until the link ends.
async fn carry<K: Kind>(network: Arc<Network>, node: NodeId, link: Connection, outbox: Outbox<K>) {
    let (made, peer, sender) = (Instant::now(), link.peer.clone(), outbox.sender());
    if K::PURPOSE == Purpose::Peer {
        sender.share_fairly();
    }
    if let Ok(frames) = link.attach::<_, K::Incoming>(outbox) {
        let source = Source::of_link(K::party(node), &frames);
        tokio::select! {
            () = network.carry(&peer, frames, source.clone()) => {}
            () = K::watch(&network, node, sender, &source) => {}
        }
    }
    note_ended::<K>(&network, node, &Ending::Broke { after: made.elapsed() });
}

/// The lanes are told nothing of a link that they were not sending by.
fn note_ended<K: Kind>(network: &Arc<Network>, node: NodeId, ending: &Ending) {
    let complain = |why: &DialError| {
        tracing::warn!(node = network.view().name_of(node), %why, "cannot reach a node");
    };
    let mut links = K::links(&network.nodes).lock();
    let Some(failures) = links.entry(node).or_default().end(ending, complain) else { return };
    // Under the lock, so that the lanes hear of the loss before they hear anything on a new link.
    let is_refused = matches!(ending, Ending::NotMade(DialError::Refused));
    network.inboxes.tell_all(&if is_refused {
        Input::Refused(node)
    } else {
        Input::LinkLost(node)
    });
    drop(links);
    if !is_refused && failures < PROBES {
        sender::<K>(network, node);
    }
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        Self {
            open: None,
            spare: None,
            is_stand_in: false,
            dialled: None,
            failures: 0,
            is_unreachable: false,
            retries: Retries::default(),
        }
    }
}

impl<T: Message> Link<T> {
    /// Complains once for each outage, and returns the failures in a row.
    fn end(&mut self, ending: &Ending, complain: impl FnOnce(&DialError)) -> Option<u32> {
        let (_, address) = self.open.take_if(|(sender, _)| sender.is_closed())?;
        self.failures = self.failures.saturating_add(1);
        match ending {
            Ending::NotMade(why) if !self.is_unreachable => complain(why),
            Ending::Broke { after } if *after >= SOUND_AFTER => {
                *self = Self { spare: self.spare.take(), ..Self::default() };
            }
            _ => {}
        }
        self.is_unreachable = matches!(ending, Ending::NotMade(_));
        let stand_in = self.spare.take_if(|spare| self.is_unreachable && !spare.is_closed());
        self.is_stand_in = stand_in.is_some();
        self.open = stand_in.map(|sender| (sender, address));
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
