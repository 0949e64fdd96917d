//! The rows that a shard stores, and their keys. Their format is versioned with the store's head.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::disk::Table;
use twinrun_proto::effect::{Effect, EffectKey, Settlement, Token};
use twinrun_proto::outcome::{Crew, Outgoing};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Conclusion;
use twinrun_proto::request::Request;
use twinrun_proto::stream::Epoch;
use twinrun_proto::tape::Tape;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, Entity, InvocationId, Name, Seal, Timestamp, codec};

pub use super::sends::rows::*;

pub type RawKey = SmallVec<[u8; 32]>;

/// A key, which also says what kind of row it finds.
pub trait Key {
    type Row: Serialize + DeserializeOwned;
    const TABLE: Table;

    fn raw(&self) -> RawKey;
}

/// Of sends, only those that ended without a commit have a row.
impl Key for InvocationId {
    type Row = Conclusion;
    const TABLE: Table = Table::Ids;

    fn raw(&self) -> RawKey {
        RawKey::from_slice(&self.0)
    }
}

/// A key in the book: one byte for its kind, then its encoding.
pub trait BookKey: Serialize {
    type Row: Serialize + DeserializeOwned;
    const PREFIX: u8;
}

impl<K: BookKey> Key for K {
    type Row = K::Row;
    const TABLE: Table = Table::Book;

    fn raw(&self) -> RawKey {
        codec::with_encoded(&(K::PREFIX, self), RawKey::from_slice)
    }
}

macro_rules! book {
    ($($prefix:literal $key:ty => $row:ty,)*) => {
        $(impl BookKey for $key { type Row = $row; const PREFIX: u8 = $prefix; })*
    };
}

book! {
    b'E' EpochKey => Epoch,
    b'H' OpenPageKey => crate::history::OpenPage,
    b'I' InboundKey => Inbound,
    b'L' LossesKey => Losses,
    b'O' OutboundKey => Outbound,
    b'P' PastStreamKey => u64,
    b'Q' QueuedKey => Queued,
    b'R' ReleasedKey => Positions,
    b'S' BatchKey => Unacknowledged,
    b'W' OutstandingKey => Outstanding,
    b'd' StrikesKey => Strikes,
    b'e' EffectKey => EffectRow,
    b'h' HoldKey<'_> => Hold,
    b't' TimerKey => Timer,
    b'v' ViewKey => View,
}

#[derive(Serialize)]
pub struct StrikesKey(pub InvocationId);

/// The crews on which an invocation has diverged. Logged, so that a failover forgives nothing.
#[derive(Serialize, Deserialize)]
pub struct Strikes {
    pub id: InvocationId,
    pub crews: Vec<Crew>,
}

#[derive(Serialize)]
pub struct OpenPageKey;

#[derive(Serialize)]
pub struct ViewKey;

/// Sorts by due time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimerKey {
    #[serde(with = "postcard::fixint::be")]
    pub due: u64,
    /// The log index and the count within that entry, which make the key unique.
    pub set: (u64, u32),
}

/// A delayed send. It gets its position only when it fires, so that it leaves no gap until then.
#[derive(Serialize, Deserialize)]
pub struct Timer {
    pub key: TimerKey,
    pub from: Entity,
    pub send: Outgoing,
    /// The idempotency key of the client's invocation that led to it.
    pub cause: Option<Name>,
}

#[derive(Serialize)]
pub struct HoldKey<'a>(pub &'a Entity);

/// Keeps other handlers off an entity whose state does not yet reflect its inline effects.
#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub entity: Entity,
    pub suspended: Option<Box<Suspended>>,
    /// While there are any, only repair handlers run.
    pub orphans: Vec<EffectKey>,
}

/// An invocation that has issued inline effects and has not ended.
#[derive(Serialize, Deserialize)]
pub struct Suspended {
    pub request: Request,
    pub build: BuildId,
    pub tape: Tape,
    /// The effect that it waits for. With none, it is ready to run again.
    pub awaits: Option<Awaited>,
    /// Its inline effects that may have happened, with their ordinals.
    pub effects: Vec<(u16, EffectKey)>,
    /// No ordinal below this can be issued again.
    pub next_ordinal: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Awaited {
    pub key: EffectKey,
    pub call: u32,
    pub asked: Seal,
}

#[derive(Serialize, Deserialize)]
pub struct EffectRow {
    pub key: EffectKey,
    pub entity: Entity,
    pub idempotency_key: Option<Name>,
    pub effect: Effect,
    pub inline: bool,
    pub issued: Timestamp,
    pub delivery: Delivery,
    pub stage: Stage,
    /// The latest claim.
    pub claim: Option<Token>,
    /// Claims whose worker may still send. With none, the effect is fenced.
    pub unfenced: Vec<Token>,
    /// When it was claimed for the first send that may have reached the service.
    pub first_sent: Option<Timestamp>,
    /// Whether an earlier claim ended unknown, and the service's deduplication allowed another.
    pub resent: bool,
    /// Whether the inline or repair handler that owns it was given the service's answer.
    pub answer_told: bool,
    /// The position of the send that invokes its repair handler, unless that was called off.
    pub repair: Option<u64>,
    pub detail: String,
}

/// What is known of an effect's way to its service.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    Unclaimed,
    Claimed,
    Doubtful,
    Answered(Bytes),
}

/// Who is to learn what came of an effect.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Its outcome handler, once there is an answer.
    Open,
    /// The suspended invocation that issued it.
    Inline,
    /// Its repair handler, or an operator.
    Orphaned,
    /// The answer is on its way to the outcome handler.
    Notifying,
    /// Nobody, until a late answer or a settlement.
    Unknown,
    Settled(Settlement),
    /// A late answer contradicts the settlement.
    Conflict(Settlement),
}
