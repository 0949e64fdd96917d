//! An entry and its items.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use twinrun_proto::disk::{Damaged, Hasher};
use twinrun_proto::outcome::{AttemptId, Member};
use twinrun_proto::request::Request;
use twinrun_proto::version::Version;
use twinrun_proto::{BuildId, MachineId, NodeId, Seal, Timestamp, codec};

use super::cursor::Cursor;
use super::sends::ProvenBatchRef;
use super::subject::SubjectRef;
use crate::address::EntityRef;
use crate::entry::{Attestors, Item, Unpacked, packing};

/// How the encodings of these kinds of [`Item`] begin.
const TURNS: u8 = 0;
const READ: u8 = 4;
const ACCEPT: [u8; 2] = [7, 0];
/// A damaged count must not allocate much.
const MOST_RESERVED: usize = 1024;

pub enum Decoded<'e> {
    Current(EntryRef<'e>),
    Released(twinrun_released::Entry),
}

/// An [`Entry`](crate::entry::Entry) that borrows from its encoding, and from an arena.
pub struct EntryRef<'e> {
    pub version: Version,
    pub at: Timestamp,
    pub items: ArenaVec<'e, ItemRef<'e>>,
}

pub enum ItemRef<'e> {
    Turns(Attestors, &'e [TurnRef<'e>]),
    Read {
        entity: EntityRef<'e>,
        encoded: &'e [u8],
        nonce: Seal,
    },
    Accept(&'e ProvenBatchRef<'e>),
    /// Any other kind.
    Decoded(Box<Item>),
}

/// A [`Turn`](crate::entry::Turn) that borrows from its encoding.
pub struct TurnRef<'a> {
    pub subject: SubjectRef<'a>,
    pub retried: bool,
    pub outcome: &'a [u8],
    pub attestations: Seal,
    encoded_request: &'a [u8],
}

impl<'e> Decoded<'e> {
    /// Reads all of an entry before any of it is applied. `hasher` is the store's.
    pub fn read(
        index: u64,
        content: &'e [u8],
        hasher: Hasher,
        arena: &'e Bump,
    ) -> Result<Self, Damaged> {
        Self::read_with(None, index, content, hasher, arena)
    }

    /// The same, and it takes the items from `unpacked` if that is of this entry.
    pub fn read_with(
        unpacked: Option<&'e Unpacked>,
        index: u64,
        content: &'e [u8],
        hasher: Hasher,
        arena: &'e Bump,
    ) -> Result<Self, Damaged> {
        let damaged = |why: &str| Damaged(format!("log entry {index}: {why}"));
        match content {
            // The release began each term with an empty entry.
            [] => Ok(Self::Released(Default::default())),
            [twinrun_released::FORMAT, rest @ ..] => {
                codec::decode(rest).map(Self::Released).map_err(|it| damaged(&it.to_string()))
            }
            _ => {
                let mut rest = Cursor(content);
                let version = rest.decode().ok_or_else(|| damaged("its version is malformed"))?;
                let content = match unpacked.and_then(|it| it.content_of(content)) {
                    Some(content) => content,
                    None => packing::unpack(rest.0, arena).map_err(|why| damaged(&why))?,
                };
                let entry = EntryRef::read(version, Cursor(content), hasher, arena);
                entry.map(Self::Current).ok_or_else(|| damaged("an item is malformed"))
            }
        }
    }
}

impl<'e> EntryRef<'e> {
    fn read(
        version: Version,
        mut rest: Cursor<'e>,
        hasher: Hasher,
        arena: &'e Bump,
    ) -> Option<Self> {
        let (at, count) = (Timestamp(rest.word()?), rest.count()?);
        let mut items = ArenaVec::with_capacity_in(count.min(MOST_RESERVED), arena);
        for _ in 0..count {
            items.push(ItemRef::read(&mut rest, hasher, arena)?);
        }
        rest.0.is_empty().then_some(Self { version, at, items })
    }
}

impl<'e> ItemRef<'e> {
    /// Enough room for nearly any entry's statements, as a call's sends share their batch with others.
    pub fn likely_statements(&self) -> usize {
        if let Self::Turns(_, turns) = self { turns.len() + 1 } else { 1 }
    }

    #[inline]
    fn read(rest: &mut Cursor<'e>, hasher: Hasher, arena: &'e Bump) -> Option<Self> {
        Some(if rest.skip([TURNS]) {
            let (attestors, count) = (attestors(rest)?, rest.count()?);
            let mut turns = ArenaVec::with_capacity_in(count.min(MOST_RESERVED), arena);
            for _ in 0..count {
                turns.push(TurnRef::read(rest, hasher)?);
            }
            Self::Turns(attestors, turns.into_bump_slice())
        } else if rest.skip([READ]) {
            let start = *rest;
            let (entity, nonce) = (EntityRef::new(rest.text()?, hasher), Seal(rest.word()?));
            Self::Read { entity, encoded: rest.since(start), nonce }
        } else if rest.skip(ACCEPT) {
            Self::Accept(arena.alloc(ProvenBatchRef::read(rest)?))
        } else {
            Self::Decoded(rest.decode()?)
        })
    }
}

impl<'a> TurnRef<'a> {
    #[inline(always)]
    fn read(rest: &mut Cursor<'a>, hasher: Hasher) -> Option<Self> {
        let (subject, retried) = (SubjectRef::read(rest, hasher)?, rest.flag()?);
        let (outcome, attestations, start) = (rest.bytes()?, Seal(rest.word()?), *rest);
        rest.or_default::<Option<Box<Request>>, 1>()?;
        Some(Self { subject, retried, outcome, attestations, encoded_request: rest.since(start) })
    }

    /// Only a turn that suspends has one.
    pub fn request(&self) -> Option<Request> {
        codec::decode(self.encoded_request).expect("it has been read")
    }
}

#[inline]
fn attestors(rest: &mut Cursor) -> Option<Attestors> {
    let attempt = AttemptId { shard: rest.shard()?, term: rest.varint()?, number: rest.varint()? };
    let mut attestors =
        Attestors { attempt, build: BuildId(rest.word()?), crew: Default::default() };
    for _ in 0..rest.count()? {
        let both = rest.word()?;
        attestors
            .crew
            .push(Member { node: NodeId(both as u32), machine: MachineId((both >> 32) as u32) });
    }
    Some(attestors)
}
