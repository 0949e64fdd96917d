//! The rows that a shard stores, and their keys. Their format is versioned with the store's head.

use crate::effect::{Effect, EffectKey, Settlement, Token};
use crate::outcome::Outgoing;
use crate::positions::Positions;
use crate::proof::{Conclusion, Proof};
use crate::request::{Record, Request};
use crate::tape::Tape;
use crate::view::View;
use crate::{BuildId, Entity, InvocationId, Name, Seal, ShardId, Timestamp, codec};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Table};

use crate::outcome::Crew;

pub type RawKey = SmallVec<[u8; 32]>;

/// A key, which also says what kind of row it finds.
pub trait Key {
    type Row: Serialize + DeserializeOwned;
    const TABLE: Table;

    fn raw(&self) -> RawKey;
}

impl Key for Entity {
    type Row = Record;
    const TABLE: Table = Table::State;

    fn raw(&self) -> RawKey {
        RawKey::from_slice(self.as_str().as_bytes())
    }
}

/// Of sends, only the declined ones have a row: at the receiver, and once bounced at the sender.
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
    const TABLE: Table = Table::Metadata;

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
    b'b' BlockKey => Block,
    b'd' StrikesKey => Strikes,
    b'e' EffectKey => EffectRow,
    b'h' HoldKey<'_> => Hold,
    b'f' FullBlocksKey => Positions,
    b'n' NextPositionKey => u64,
    b's' SendKey => Parcel,
    b't' TimerKey => Timer,
    b'v' ViewKey => View,
}

/// A row of the book, with whatever its key says and its value does not.
pub enum BookRow {
    Block { from: ShardId, number: u64, block: Block },
    FullBlocks { from: ShardId, blocks: Positions },
    NextPosition { to: ShardId, position: u64 },
    Send(SendKey, Parcel),
    Timer(Timer),
    Effect(EffectRow),
    Hold(Hold),
    Strikes(Strikes),
    View(View),
}

impl BookRow {
    pub fn decode(key: &[u8], value: &[u8]) -> Result<Self, Damaged> {
        let (prefix, key) = key.split_first().unwrap_or((&0, key));
        Ok(match *prefix {
            BlockKey::PREFIX => {
                let (from, number) = decode(key)?;
                Self::Block { from, number, block: decode(value)? }
            }
            FullBlocksKey::PREFIX => {
                Self::FullBlocks { from: decode(key)?, blocks: decode(value)? }
            }
            NextPositionKey::PREFIX => {
                Self::NextPosition { to: decode(key)?, position: decode(value)? }
            }
            SendKey::PREFIX => Self::Send(decode(key)?, decode(value)?),
            TimerKey::PREFIX => Self::Timer(decode(value)?),
            EffectKey::PREFIX => Self::Effect(decode(value)?),
            HoldKey::PREFIX => Self::Hold(decode(value)?),
            StrikesKey::PREFIX => Self::Strikes(decode(value)?),
            ViewKey::PREFIX => Self::View(decode(value)?),
            _ => return Err(Damaged("a stored row is of no known kind".into())),
        })
    }
}

pub(crate) fn decode<R: DeserializeOwned>(value: &[u8]) -> Result<R, Damaged> {
    codec::decode(value).map_err(|error| Damaged(format!("a stored row: {error}")))
}

#[derive(Serialize)]
pub struct StrikesKey(pub InvocationId);

/// The crews on which an invocation has diverged. Logged, so that a failover forgives nothing.
#[derive(Serialize, Deserialize)]
pub struct Strikes {
    pub id: InvocationId,
    pub crews: Vec<Crew>,
}

/// A block of the positions of sends from one shard, of which some are used and some are not.
#[derive(Serialize)]
pub struct BlockKey {
    pub from: ShardId,
    pub number: u64,
}

pub const BLOCK_POSITIONS: u64 = 256;

/// A bit for each position, lowest first, which is set once the position is used.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Block(pub [Word; 4]);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Word(#[serde(with = "crate::word")] pub u64);

/// The blocks of positions that sends from this shard have used up entirely.
#[derive(Serialize)]
pub struct FullBlocksKey(pub ShardId);

/// The position of the next send to this shard.
#[derive(Serialize)]
pub struct NextPositionKey(pub ShardId);

#[derive(Serialize)]
pub struct ViewKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SendKey {
    pub to: ShardId,
    pub position: u64,
}

/// A committed send that has no receipt yet.
#[derive(Serialize, Deserialize)]
pub struct Parcel {
    pub from: Entity,
    pub request: Request,
    pub bounce: Option<Name>,
    /// Why it is listed for an operator, and since when.
    pub parked: Option<(String, Timestamp)>,
}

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
    pub warrant: Option<Proof>,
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
