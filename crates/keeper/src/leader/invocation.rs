//! An invocation that a leader has open.

use smallvec::SmallVec;
use twinrun_proto::activity::Meter;
use twinrun_proto::outcome::Member;
use twinrun_proto::request::{Purpose, Request};
use twinrun_proto::stream::PendingSend;
use twinrun_proto::tape::{Event, Tape};
use twinrun_proto::{Entity, Moment, Name, Seal, Timestamp};
use twinrun_scheduler::Past;
use twinrun_shard::entry::Candidate;

use crate::out::Asker;

pub struct Invocation {
    pub request: Request,
    /// The clients that wait for it, each with the seal of the request that it sent.
    pub askers: SmallVec<[(Asker, Seal); 1]>,
    /// For a send that runs in order.
    pub sender: Option<Sender>,
    pub arrived: Moment,
    /// When it joined its entity's queue, which is after any prelude.
    pub queued: Moment,
    /// When its last run was handed to the scheduler, and when the copies agreed on it.
    pub started: Moment,
    pub agreed: Moment,
    pub past: Past,
    /// The tape of its prelude, and who recorded that.
    pub prelude: Option<(Tape, Member)>,
    /// It has issued an inline effect. From then on its entity's hold schedules it, not the queue.
    pub is_suspended: bool,
    /// The time of the last event on the logged tape that it was last resumed on.
    pub resumable_since: Option<Timestamp>,
    /// It is a send that is in its prelude or waits to be retried. It keeps its place meanwhile, and
    /// its sender's later sends wait.
    pub is_away: bool,
    /// It is a send that was queued before it had a proof.
    pub is_guess: bool,
}

/// What a queue needs to know of where a send comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    /// A hash of the sending entity. Two senders that collide only wait for each other needlessly.
    pub entity: u32,
    pub class: Class,
    /// It may run while its entity has orphans, and has no order to keep.
    pub is_repair: bool,
}

/// Each class of sends has its own share of a shard's runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A client waits for it.
    Direct,
    Background,
}

impl Sender {
    pub fn of(send: &PendingSend) -> Self {
        let entity = Seal::of_bytes(send.from.as_str().as_bytes()).0 as u32;
        let class = if send.is_direct { Class::Direct } else { Class::Background };
        Self { entity, class, is_repair: matches!(send.purpose, Purpose::Repair(_)) }
    }
}

/// A body or a state of more than this is limited by its bytes, and a smaller one only by its count.
pub const LARGE_BYTES: usize = 2048;

pub fn is_large(request: &Request) -> bool {
    request.body.len() > LARGE_BYTES
}

/// Names a handler, together with its entity's type.
pub fn kind(entity: &Entity, handler: &Name) -> Seal {
    Seal::of(&(entity.kind(), handler))
}

impl Invocation {
    pub fn new(request: Request, sender: Option<Sender>, arrived: Moment) -> Self {
        Self {
            request,
            askers: SmallVec::new(),
            sender,
            arrived,
            queued: arrived,
            started: arrived,
            agreed: arrived,
            past: Past::default(),
            prelude: None,
            is_suspended: false,
            resumable_since: None,
            is_away: false,
            is_guess: false,
        }
    }

    /// Notes where its time went, once its end is proven.
    pub fn record_stages(&self, meter: &mut Meter, now: Moment) {
        let began = [self.arrived, self.queued, self.started, self.agreed];
        meter.record_stages(self.sender.is_some(), began, now);
    }

    pub fn candidate(&self) -> Candidate {
        Candidate { subject: self.request.subject.clone(), retried: !self.past.diverged.is_empty() }
    }

    /// A retry needs a crew chosen for it, and only a first probe is shared. A repair may be called
    /// off, which would void any steps after it.
    pub fn runs_alone(&self) -> bool {
        !self.past.diverged.is_empty()
            || self.past.casualties > 1
            || matches!(self.request.subject.purpose(), Some(Purpose::Repair(_)))
    }

    pub fn kind(&self) -> Seal {
        kind(&self.request.subject.entity, &self.request.handler)
    }

    /// What it counts for against the limit on the bytes of open calls.
    pub fn large_bytes(&self) -> usize {
        if self.sender.is_none() && is_large(&self.request) { self.request.body.len() } else { 0 }
    }

    /// What it adds to a dispatch.
    pub fn bytes(&self) -> usize {
        let events = self.prelude.iter().flat_map(|(tape, _)| &tape.events);
        self.request.body.len() + events.map(Event::size).sum::<usize>()
    }
}
