//! Sends, from the commit that makes one to the turn that ends it.
//!
//! The sender's side is in [`sending`] and the receiver's in [`receiving`]. Between them, every send
//! is in exactly one place: the sender keeps its batch until it has logged a proven receipt, and the
//! receiver issues that receipt only for batches whose sends have all ended or been queued as rows.
//!
//! Both sides gather their work over a whole log entry. So a batch costs the sender one row and one
//! statement, and a send that runs in the entry that takes it costs the receiver no row at all.

mod intake;
mod interventions;
mod progress;
mod receiving;
pub(crate) mod rows;
mod sending;

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::positions::Positions;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{Epoch, PendingSend, SendId};
use twinrun_proto::{Entity, Name, ShardId, Timestamp};

pub use self::intake::{Intake, intake, taken_of};
pub use self::progress::{is_pending, sends_of};
pub(crate) use self::progress::{progress, progress_at_commit};
pub(crate) use self::receiving::Received;
pub use self::receiving::Receiving;
pub use self::sending::{Sending, first_position};
use super::Note;
use super::apply::Applying;
use super::in_place::OutgoingRef;
use super::rows::{Timer, TimerKey};
use super::turns::Admitted;

/// What a leader learns of sends from a proven entry.
#[derive(Debug, PartialEq, Eq)]
pub enum SendNote {
    /// The log now knows how these sends to that shard have ended.
    Settled { to: ShardId, positions: Positions },
    /// A direct send is acknowledged, and may still be in its receiver's queue.
    Outstanding(rows::OutstandingKey),
    /// The entry has stated the batches that [`Sending::Restate`] asked for.
    Restated(ShardId),
    /// A send to this shard has committed or bounced.
    Ended(SendId),
    /// A send to this shard has stepped aside.
    Parked(SendId),
    /// A send that no client waits for has made this many more.
    Relayed(usize),
    /// This entity's parked sends should be tried at once.
    Retry(Entity),
    /// An operator wants this parked send tried at once.
    RetryOne(SendId),
}

/// The streams that the entry being applied has touched.
#[derive(Default)]
pub(crate) struct Streams {
    epoch: Option<Epoch>,
    outbound: Vec<sending::Open>,
    inbound: Vec<receiving::Open>,
    fresh: receiving::Fresh,
    /// Stated last, as the sender can use a report only after the receipt for its batch.
    reports: Vec<super::AnyStatement>,
}

impl Applying<'_> {
    /// Commits a handler's sends. Returns the shard and the position of each that is not delayed.
    pub fn commit_sends(
        &mut self,
        by: &Admitted,
        sends: &[OutgoingRef],
        at: Timestamp,
    ) -> Result<SmallVec<[(ShardId, u64); 1]>, Damaged> {
        let mut undelayed = SmallVec::new();
        let (from, cause) = (&by.subject.entity, by.cause(self.version));
        for send in sends {
            if let Some(delay) = send.delay {
                let send = Outgoing { delay: None, ..crate::tables::decode(send.encoded)? };
                let (from, cause) = (from.clone(), cause.map(|it| it.text(from)));
                // A split brings timers that another shard's entries have set.
                let entry = first_position(self.shard, self.shape.shards) + self.index;
                let key = TimerKey { due: (at + delay).0, set: (entry, self.timers_set) };
                self.timers_set += 1;
                self.tables.insert(&key, &Timer { key, from, send, cause });
                self.notes.push(Note::TimerSet(at + delay));
            } else {
                let is_direct = by.send.is_none();
                let relayed = cause.filter(|_| !is_direct).map(|it| it.text(from));
                let cause = relayed.as_deref().or(cause.map(|it| it.idempotency_key));
                let id = self.post_encoded(self.layout.routes.shard_of_name(send.to), |out| {
                    send.put_pending(from.as_str(), cause, is_direct, out);
                })?;
                undelayed.push((id.stream.to, id.position));
            }
        }
        if !undelayed.is_empty() && by.send.as_ref().is_some_and(|it| !it.send().is_direct) {
            self.note(SendNote::Relayed(undelayed.len()));
        }
        Ok(undelayed)
    }

    pub fn fire(&mut self, key: TimerKey) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&key)?;
        if let Some(Timer { from, send, cause, .. }) = slot.row.take() {
            self.tables.save(&slot);
            self.post(&pending(from, send, cause))?;
        }
        self.notes.push(Note::TimerFired);
        Ok(())
    }

    /// Invokes one of an entity's own handlers, exactly once.
    pub fn post_to_self(
        &mut self,
        entity: &Entity,
        (handler, body): (Name, Bytes),
        purpose: Purpose,
        cause: Option<Name>,
    ) -> Result<SendId, Damaged> {
        let (from, to, bounce, is_direct) = (entity.clone(), entity.clone(), None, false);
        self.post(&PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct })
    }

    pub fn retry_parked(&mut self, entity: &Entity) {
        self.note(SendNote::Retry(entity.clone()));
    }

    /// Writes and states what the entry's items have gathered.
    pub fn finish_streams(&mut self) {
        self.finish_sending();
        self.finish_receiving();
        for report in std::mem::take(&mut self.streams.reports) {
            self.declare(report);
        }
    }

    /// Only a leader has a use for these, and there is one for nearly every send.
    fn note(&mut self, note: SendNote) {
        if self.statements.is_some() {
            self.notes.push(Note::Send(note));
        }
    }
}

fn pending(from: Entity, send: Outgoing, cause: Option<Name>) -> PendingSend {
    let Outgoing { to, handler, body, bounce, delay: _ } = send;
    let purpose = if bounce.is_some() { Purpose::Bouncing } else { Purpose::Plain };
    PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct: false }
}
