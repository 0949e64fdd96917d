//! Messages between processes, and all that can go wrong with them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use rand::Rng;
use serde::{Deserialize, Serialize};
use twinrun_keeper::PeerMessage;
use twinrun_proto::client::{Call, ToClient};
use twinrun_proto::effect::{EffectKey, Token};
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Moment, NodeId, codec, limits};

use crate::garble::{garble, scribble};
use crate::world::{Event, Host, Mail, Port, Status, World};

/// How long a dialler waits before it tries a dead address again.
const REDIAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Call(Call),
    ToClient(ToClient),
    Peer(PeerMessage),
    ToWorker(ToWorker),
    FromWorker(FromWorker),
}

/// One end of a link. What is sent to it is lost once its process's links have broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct End {
    pub port: Port,
    links: u16,
}

#[derive(Clone)]
pub(crate) struct Packet {
    pub from: End,
    pub to: End,
    pub message: Message,
}

/// The chances that a message meets on its way. With none, each link is an ordered stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// It is held up by as much as `detour`, and later ones pass it.
    pub reordering: f64,
    pub detour: Duration,
    /// It is replaced by something else that decodes. No promise but not crashing covers this.
    pub garbling: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: usize,
    /// Messages that leave for another machine together, on one link, count as one.
    pub packets: u64,
}

/// Given the sender, the receiver and a message between keepers as JSON, which it may change.
pub(crate) type Tampering = Box<dyn FnMut(Host, Host, &mut PeerMessage)>;

#[derive(Default)]
pub(crate) struct Network {
    /// One way.
    pub latency: Duration,
    pub is_steady: bool,
    /// If set, each link carries so many bytes a second, and queues the rest.
    pub bandwidth: Option<u32>,
    /// A machine that can send only so many bytes a second in all, and when it has sent what it has queued.
    pub narrow_uplink: Option<(Host, u32, Moment)>,
    pub weather: Weather,
    /// A machine that flips a bit in this share of the messages that pass through its memory.
    pub scribbler: Option<(Host, f64)>,
    pub diversion: Option<crate::twins::Diversion>,
    pub tampering: Option<Tampering>,
    pub hosts: HashMap<NodeId, Host, FixedState>,
    /// From the first host, nothing reaches the second.
    pub blocked: HashSet<(Host, Host), FixedState>,
    /// A keeper that nobody can dial.
    pub walled_in: Option<Host>,
    /// If set, blocked messages wait here until the network heals, as they do in TCP's buffers.
    pub held: Option<Vec<Packet>>,
    /// The claims on each effect that a keeper has sent to a worker, or asked one about.
    pub claims: BTreeMap<EffectKey, BTreeSet<Token>>,
    /// Those that have yet to be looked for in the archive, each with the entry that has it.
    pub handed_claims: Vec<(EffectKey, twinrun_proto::proof::Place)>,
    pub sent: BTreeMap<&'static str, Traffic>,
    /// If set, every message is copied here.
    pub tap: Option<Vec<Bytes>>,
    /// When the last message on each link arrives.
    pub arrivals: HashMap<(Port, Port), Moment, FixedState>,
    departures: HashMap<(Port, Port), Moment, FixedState>,
    redials: HashMap<(Port, Host), Moment, FixedState>,
}

impl Message {
    fn kind(&self) -> &'static str {
        match self {
            Self::Call(_) | Self::ToClient(_) => "client",
            Self::Peer(_) => "keeper",
            Self::ToWorker(ToWorker::Ping(_)) | Self::FromWorker(FromWorker::Pong(_)) => "ping",
            Self::ToWorker(_) | Self::FromWorker(_) => "work",
        }
    }
}

impl Packet {
    /// Names the link for its receiver, who answers with [`World::answer`].
    pub fn link(&self) -> u64 {
        let words = [self.from.port.host.0, self.from.port.lane, self.from.links, self.to.links];
        words.into_iter().fold(0, |link, word| link << 16 | u64::from(word))
    }
}

/// The end that dialled a link.
fn dialler(link: u64) -> End {
    let word = |nth: u32| (link >> (16 * nth)) as u16;
    End { port: Host(word(3)).port(word(2)), links: word(1) }
}

impl World {
    /// Sends on a link that `from` dials.
    pub fn send(&mut self, from: Port, to: Port, message: Message) {
        // A worker answers the very process that called it.
        let is_answer = matches!(message, Message::FromWorker(_));
        let to = if is_answer { to } else { self.divert(from.host, to.host).port(to.lane) };
        match self.process(to.host).status {
            Status::Running | Status::Paused => self.transmit(from, self.end(to), message),
            Status::PoweredOff => {}
            Status::Killed => {
                let next = self.network.redials.entry((from, to.host)).or_default();
                if *next <= self.now {
                    *next = self.now + REDIAL;
                    self.tell_lost(from, to.host, true);
                }
            }
        }
    }

    /// Sends on a link that another dialled.
    pub fn answer(&mut self, from: Port, link: u64, message: Message) {
        if link as u16 == self.process(from.host).links {
            self.transmit(from, dialler(link), message);
        }
    }

    /// Breaks every link of a host. Those that it can reach hear of it.
    pub fn break_links(&mut self, host: Host) {
        self.process_mut(host).links += 1;
        let mut links: Vec<(Port, Port)> = self.network.arrivals.keys().copied().collect();
        links.retain(|(from, to)| (from.host == host) != (to.host == host));
        links.sort_unstable();
        let mut ends: Vec<_> =
            links.iter().flat_map(|(a, b)| [(*a, b.host), (*b, a.host)]).collect();
        ends.sort_unstable();
        ends.dedup();
        for (port, lost) in ends {
            self.tell_lost(port, lost, false);
        }
    }

    pub fn heal_network(&mut self) {
        self.network.blocked.clear();
        self.network.walled_in = None;
        for packet in self.network.held.take().unwrap_or_default() {
            self.carry(packet);
        }
    }

    /// Whether `link` is one from `from` to `to` that has broken.
    pub fn is_broken(&self, link: u64, from: Host, to: Host) -> bool {
        let end = dialler(link);
        end.port.host == from && !(self.is_current(end) && link as u16 == self.process(to).links)
    }

    pub fn is_current(&self, end: End) -> bool {
        self.end(end.port) == end
    }

    fn end(&self, port: Port) -> End {
        End { port, links: self.process(port.host).links }
    }

    fn tell_lost(&mut self, to: Port, host: Host, refused: bool) {
        // A refusal has to cross the network. A broken link shows in the end, by a timeout.
        let is_blocked = self.network.blocked.contains(&(host, to.host));
        if !(refused && is_blocked) {
            let after = self.about(if is_blocked { 10 * REDIAL } else { self.network.latency });
            self.post(after, to, Mail::Lost { host, refused });
        }
    }

    /// Delivers a message that no process of this world has sent.
    pub(crate) fn smuggle(&mut self, from: Host, to: Host, message: PeerMessage) {
        let (from, to) = (self.end(from.port(0)), self.end(to.port(0)));
        self.carry(Packet { from, to, message: Message::Peer(message) });
    }

    fn transmit(&mut self, from: Port, to: End, message: Message) {
        let bytes = codec::with_encoded(&message, <[u8]>::len);
        assert!(bytes <= limits::FRAME_BYTES, "a message of {bytes} bytes fits in no frame");
        let traffic = self.network.sent.entry(message.kind()).or_default();
        (traffic.messages, traffic.bytes) = (traffic.messages + 1, traffic.bytes + bytes);
        let is_first = self.network.departures.insert((from, to.port), self.now) != Some(self.now);
        traffic.packets += u64::from(is_first && from.host != to.port.host);
        self.network.tap.iter_mut().for_each(|tap| tap.push(codec::encode(&message)));
        let mut packet = Packet { from: self.end(from), to, message };
        let Weather { loss, duplication, reordering, detour, garbling } = self.network.weather;
        if from.host == to.port.host {
            return self.schedule(self.now + Duration::from_micros(10), Event::Arrival(packet));
        }
        if self.network.blocked.contains(&(from.host, to.port.host)) {
            return self.network.held.iter_mut().for_each(|held| held.push(packet.clone()));
        }
        if let (Some(tamper), Message::Peer(message)) =
            (&mut self.network.tampering, &mut packet.message)
        {
            tamper(from.host, to.port.host, message);
        }
        if self.happens(garbling) {
            packet.message = garble(packet.message, &mut self.dice);
            tracing::debug!("fault: garbled");
        }
        if let Some((host, share)) = self.network.scribbler
            && (host == from.host || host == to.port.host)
            && self.happens(share)
        {
            packet.message = scribble(packet.message, &mut self.dice);
        }
        let is_repeated = self.happens(duplication);
        if is_repeated || self.happens(reordering) {
            let at = self.now + self.network.latency + detour.mul_f32(self.dice.random());
            self.schedule(at, Event::Arrival(packet.clone()));
            if !is_repeated {
                return;
            }
        }
        if !self.happens(loss) {
            self.carry(packet);
        }
    }

    fn carry(&mut self, packet: Packet) {
        let bytes = || codec::with_encoded(&packet.message, <[u8]>::len) as u64;
        let mut leaves = self.now;
        if let Some((host, bandwidth, free_at)) = &mut self.network.narrow_uplink
            && *host == packet.from.port.host
        {
            *free_at = leaves.max(*free_at) + Duration::from_secs(bytes()) / *bandwidth;
            leaves = *free_at;
        }
        // Probes roll no dice, so how often keepers send them does not change what a script's calls meet.
        let is_probe = matches!(&packet.message, Message::Peer(it) if it.is_probe());
        let latency = self.network.latency;
        let earliest = leaves + if is_probe { latency } else { self.about(latency) };
        let last = self.network.arrivals.entry((packet.from.port, packet.to.port)).or_default();
        *last = earliest.max(*last);
        if let Some(bandwidth) = self.network.bandwidth {
            *last = *last + Duration::from_secs(bytes()) / bandwidth;
        }
        let at = *last;
        self.schedule(at, Event::Arrival(packet));
    }

    pub fn happens(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.dice.random_bool(chance)
    }
}
