//! Messages on their way, in frames as on a link. Each arrives one tick after it was sent.

use std::collections::BTreeMap;

use twinrun_proto::codec;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Call,
    ToClient,
    ToWorker,
    FromWorker,
    Peer,
}

#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    /// Each frame's sender, as its receiver numbers them, and its end.
    ends: Vec<(Kind, usize, usize)>,
}

#[derive(Default)]
pub struct Port {
    pub sent: Frames,
    pub arrived: Frames,
}

/// By kind of message: how many, and their bytes with those of their frames.
pub type Traffic = BTreeMap<&'static str, (u64, u64)>;

impl Frames {
    pub fn push(&mut self, kind: Kind, from: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.bytes);
        self.ends.push((kind, from, self.bytes.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Kind, usize, &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |&(kind, from, end)| {
            (kind, from, &self.bytes[std::mem::replace(&mut start, end)..end])
        })
    }
}

impl Port {
    pub fn advance(&mut self, traffic: &mut Traffic) {
        std::mem::swap(&mut self.sent, &mut self.arrived);
        self.sent.bytes.clear();
        self.sent.ends.clear();
        for (kind, _, frame) in self.arrived.iter() {
            let (count, bytes) = traffic.entry(name(kind, frame)).or_default();
            (*count, *bytes) = (*count + 1, *bytes + 4 + frame.len() as u64);
        }
    }
}

/// Reads the tags of the enums that a message starts with.
fn name(kind: Kind, frame: &[u8]) -> &'static str {
    match (kind, frame) {
        (Kind::Call, _) => match codec::decode::<twinrun_proto::client::Call>(frame).unwrap().ask {
            twinrun_proto::client::Ask::Invoke(_) => "client: invoke",
            _ => "client: read",
        },
        (Kind::ToClient, [2, ..]) => "to client: bundle",
        (Kind::ToWorker, [1, ..]) => "to worker: dispatch",
        (Kind::ToWorker, [4, ..]) => "to worker: preludes",
        (Kind::FromWorker, [1, ..]) => "from worker: reports",
        (Kind::FromWorker, [4, ..]) => "from worker: preludes",
        (Kind::ToWorker | Kind::FromWorker, _) => "worker: other",
        (Kind::Peer, [0, ..]) if frame.len() > 150 => "replica: entries",
        (Kind::Peer, [0, ..]) => "replica: short",
        (Kind::Peer, [1, _, _, 0, ..]) => "stream: announcement",
        (Kind::Peer, [1, _, _, 1 | 2, ..]) => "stream: offer",
        (Kind::Peer, [1, _, _, 3, ..]) => "stream: receipt",
        _ => "other",
    }
}
