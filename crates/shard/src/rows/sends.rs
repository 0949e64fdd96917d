//! The rows that hold streams and their sends.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};
use twinrun_proto::admin::{Mark, SendAction};
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Table;
use twinrun_proto::positions::Positions;
use twinrun_proto::stream::{Batch, Epoch, PendingSend, SendId, StreamId, TrackedSend};
use twinrun_proto::{Entity, Extras, InvocationId, Name, ShardId, Timestamp};

use super::key::{Key, RawKey};

/// The epoch of the sends that this shard makes from now on.
#[derive(Serialize)]
pub struct EpochKey;

/// By receiver.
#[derive(Serialize)]
pub struct OutboundKey(pub ShardId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outbound {
    /// The receiver has taken everything below this position. The batches from here on are rows.
    pub acknowledged: u64,
    pub next: u64,
    /// Of the position before `next`, if there is one.
    pub epoch: Option<Epoch>,
}

#[derive(Serialize)]
pub struct BatchKey {
    pub to: ShardId,
    #[serde(with = "postcard::fixint::be")]
    pub first: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Unacknowledged {
    pub batch: Batch,
    pub since: Timestamp,
    /// Why release 0.1, which parked sends at their sender, had parked this batch's only send.
    pub parked: Option<String>,
}

/// A send as its invocation's conclusion names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct OutstandingKey {
    pub to: ShardId,
    pub position: u64,
}

impl OutstandingKey {
    pub fn range(to: ShardId, positions: &Range<u64>) -> Range<Self> {
        Self { to, position: positions.start }..Self { to, position: positions.end }
    }
}

impl From<SendId> for OutstandingKey {
    fn from(SendId { stream, position }: SendId) -> Self {
        Self { to: stream.to, position }
    }
}

/// A direct send that had not committed when its batch was acknowledged.
#[derive(Serialize, Deserialize)]
pub struct Outstanding {
    pub send: TrackedSend,
    pub handler: Name,
}

/// A direct send that is in its receiver's queue, as a restore or a recovery names it to its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnendedSend {
    pub send: TrackedSend,
    pub handler: Name,
    /// That of the invocation which made it.
    pub idempotency_key: Name,
}

impl UnendedSend {
    /// `None` unless it is direct.
    pub fn of(Queued { id, send, .. }: &Queued) -> Option<Self> {
        let cause = send.cause.as_deref().filter(|_| send.is_direct)?;
        Some(Self {
            send: TrackedSend { id: *id, from: send.from.clone(), to: send.to.clone() },
            handler: send.handler.clone(),
            idempotency_key: Cause::without_token(cause).into(),
        })
    }
}

/// Finds a direct send that ended without a commit. Like its invocation's ID, it is kept for ever.
pub struct UndeliveredKey(pub OutstandingKey);

#[derive(Serialize, Deserialize)]
pub struct UndeliveredRow {
    pub to: Entity,
    pub handler: Name,
    pub reason: String,
}

impl Key for UndeliveredKey {
    type Row = UndeliveredRow;
    const TABLE: Table = Table::Ids;

    fn raw(&self) -> RawKey {
        // The directory makes no sends, so no invocation has this ID.
        InvocationId::of_send(ShardId::DIRECTORY, self.0.to, self.0.position).raw()
    }
}

/// By sender: the stream that this shard last took a batch of.
#[derive(Serialize)]
pub struct InboundKey(pub ShardId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inbound {
    pub epoch: Epoch,
    pub taken: u64,
    /// The latest that the sender has stated.
    pub floor: u64,
    pub committed: Positions,
}

/// How far an earlier stream was taken. It is kept for ever, because a sender that loses commits
/// may offer its batches again.
#[derive(Serialize)]
pub struct PastStreamKey(pub StreamId);

#[derive(Serialize)]
pub struct CatchUpKey;

/// A recovered shard has yet to take all the sends that were made before its recovery.
#[derive(Serialize, Deserialize)]
pub struct CatchUp {
    /// That of the recovery's entry. It tells the answers from those to an earlier recovery.
    pub term: u64,
    /// The shards whose streams may still have such sends.
    pub awaited: Vec<ShardId>,
    pub rerun: twinrun_proto::commits::Rerun,
}

/// By sender: the positions that were used under release 0.1, which ran sends in any order.
#[derive(Serialize)]
pub struct ReleasedKey(pub ShardId);

/// Sorts the sends from one entity to another in the order in which they were made, as a shard that
/// a split makes has a higher number than its parent.
pub struct QueuedKey(pub SendId);

impl QueuedKey {
    /// Its encoding, by which it sorts.
    #[inline]
    pub(crate) fn bytes(&self) -> ([u8; 2], [u8; 2], [u8; 8], [u8; 8]) {
        let SendId { stream: StreamId { from, to, epoch }, position } = self.0;
        (to.0.to_be_bytes(), from.0.to_be_bytes(), position.to_be_bytes(), epoch.0.to_le_bytes())
    }

    /// How the keys start of the sends that were addressed to this shard.
    pub(crate) fn prefix_of(shard: ShardId) -> [u8; 3] {
        let [high, low] = shard.0.to_be_bytes();
        [<Self as super::BookKey>::PREFIX, high, low]
    }
}

impl Serialize for QueuedKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes().serialize(serializer)
    }
}

/// A send that this shard has taken, and that has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Queued {
    pub id: SendId,
    pub send: PendingSend,
    pub since: Timestamp,
    pub parked: Option<Parked>,
}

/// Links the queued sends from one entity to another, so that replicas can check their order.
#[derive(Clone, Copy, Serialize)]
pub enum InLineKey<'a> {
    Last { to: &'a str, from: &'a str },
    Before(SendId),
}

/// It may name a send that has since ended or been parked.
#[derive(Serialize, Deserialize)]
pub struct InLine {
    pub send: SendId,
    pub to: Entity,
}

/// Why a send has given up its place to later ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    pub reason: String,
    pub retry: Retry,
    pub extras: Extras<ParkedExtra>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParkedExtra {
    Mark(Mark),
}

impl Parked {
    pub fn new(reason: String, retry: Retry) -> Self {
        Self { reason, retry, extras: Extras::default() }
    }

    /// A send that has a bounce handler is parked for good only because a bounce could refund a payment.
    pub fn needs_mark(&self, has_bounce_handler: bool) -> bool {
        has_bounce_handler && self.retry == Retry::Never
    }

    /// For a send that [needs one](Self::needs_mark).
    pub fn mark(&self) -> Option<Mark> {
        // Release 0.4 kept it only at the end of the reason, after the handler's own message.
        let of_release_0_4 = || self.reason.rsplit_once("; mark m")?.1.parse().ok().map(Mark);
        self.extras.get(|ParkedExtra::Mark(mark)| Some(*mark)).or_else(of_release_0_4)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retry {
    /// After pauses that grow.
    Automatic,
    /// It stops the workers that run it, or may have run already, so only an operator has it tried again.
    OnRequest,
    /// It may have had effects, which another run could repeat.
    Never,
}

/// An operator's latest order of this kind about this send.
#[derive(Serialize)]
pub struct InterventionKey(ShardId, [u8; 8], StreamId, SendAction);

impl InterventionKey {
    /// The position comes before the stream's random epoch, so that the list is in the order of
    /// sending although the sender's leader has changed.
    pub fn new(SendId { stream, position }: SendId, action: SendAction) -> Self {
        Self(stream.from, position.to_be_bytes(), stream, action)
    }
}

/// By sender.
#[derive(Serialize)]
pub struct LossesKey(pub ShardId);

#[derive(Default, Serialize, Deserialize)]
pub struct Losses(pub Vec<Loss>);

/// Positions on which two shards disagree, because one of them has lost commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The first position of the batch that showed it.
    pub found_at: SendId,
    pub positions: Range<u64>,
    pub side: Side,
    /// Until an operator has discarded it.
    pub is_listed: bool,
    pub since: Timestamp,
}

/// Which shard lost commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// The receiver has taken sends whose commits are gone.
    Sender,
    /// The sender has forgotten sends on the strength of receipts whose commits are gone.
    Receiver,
    /// The shard has gone back to before a split, and the child has kept its own rows. Those have their
    /// side of their entities' sends. Only release 0.6 gave positions.
    Parent,
    /// Both shards have lost these positions, and the child of this one has kept its side of them.
    BothBesideChildOf(ShardId),
}

impl Loss {
    /// How an operator names it. No send has this ID.
    pub fn id(&self) -> SendId {
        let SendId { stream, position } = self.found_at;
        StreamId { epoch: Epoch(!stream.epoch.0), ..stream }.at(position)
    }

    pub fn describe(&self) -> String {
        let (StreamId { from, to, .. }, Range { start, end }) =
            (self.found_at.stream, &self.positions);
        let sends =
            format!("up to {} sends (positions {start} to {end}) from shard {from}", end - start);
        match self.side {
            Side::Sender => {
                format!("shard {to} took {sends}, which then lost the commits that made them")
            }
            Side::Receiver => format!("shard {to} lost commits, and with them {sends}"),
            Side::BothBesideChildOf(parent) => format!(
                "shard {parent} lost commits that a child of its split has kept, and the other end \
                 lost them too, so {sends} to shard {to} may have only one half"
            ),
            Side::Parent if start < end => format!(
                "shard {to} lost commits that a child of its split has kept, so {sends} \
                 to itself may have only one half"
            ),
            Side::Parent => format!(
                "shard {to} lost commits that a child of its split has kept, so any send of \
                 that time from or to the child's entities may have only one half"
            ),
        }
    }
}

#[test]
fn interventions_sort_by_position_whatever_the_epoch() {
    let key = |epoch, position| {
        let epoch = twinrun_proto::stream::Epoch(epoch);
        let stream = StreamId { from: ShardId(0), to: ShardId(1), epoch };
        Key::raw(&InterventionKey::new(stream.at(position), SendAction::Retry))
    };
    assert!([key(9, 0), key(1, 1), key(5, 255), key(5, 256)].is_sorted_by(|a, b| a[..] < b[..]));
}
