//! Reads a commit where it lies in its entry, and copies its pieces into rows as bytes.
//!
//! Nearly every turn is a commit, and every replica applies it. Decoding one into owned values and
//! encoding those again took a third of that work. The derived encodings remain the definition, and
//! the tests hold this module to them.

mod cursor;
#[cfg(test)]
mod tests;

use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::effect::{Effect, Findings};
use twinrun_proto::request::RecordRef;
use twinrun_proto::{Seal, ShardId, Timestamp};

pub use self::cursor::{Cursor, Put};
use crate::history::{Links, PageId};

/// A [`Commit`](twinrun_proto::outcome::Commit) that borrows from its encoded outcome.
pub struct CommitRef<'a> {
    pub record: RecordRef<'a>,
    /// The record's encoding, which is how its state row begins.
    pub encoded_record: &'a [u8],
    pub handler: &'a [u8],
    pub events: &'a [u8],
    pub result: &'a [u8],
    pub sends: SmallVec<[OutgoingRef<'a>; 1]>,
    pub effects: Vec<Effect>,
    pub findings: Findings,
}

/// An [`Outgoing`](twinrun_proto::outcome::Outgoing) that borrows from its encoding.
pub struct OutgoingRef<'a> {
    pub encoded: &'a [u8],
    pub to: &'a [u8],
    /// The encodings of its receiver, handler and body.
    call: &'a [u8],
    pub delay: Option<Duration>,
    bounce: Option<&'a [u8]>,
}

impl<'a> CommitRef<'a> {
    /// `None` unless this is the encoded outcome of a commit.
    #[inline]
    pub fn of(outcome: &'a [u8]) -> Option<Self> {
        let start = Cursor(outcome.strip_prefix(&[0])?);
        let mut rest = start;
        let (record, encoded_record) = (record(&mut rest)?, rest.since(start));
        let (handler, events, result) = (rest.text()?, rest.bytes()?, rest.bytes()?);
        let mut sends = SmallVec::new();
        for _ in 0..rest.varint()? {
            sends.push(OutgoingRef::read(&mut rest)?);
        }
        let (effects, findings) = (rest.or_default::<_, 1>()?, rest.or_default::<_, 3>()?);
        let _calls = rest.word()?;
        let commit =
            Self { record, encoded_record, handler, events, result, sends, effects, findings };
        rest.0.is_empty().then_some(commit)
    }
}

impl<'a> OutgoingRef<'a> {
    #[inline]
    fn read(rest: &mut Cursor<'a>) -> Option<Self> {
        let start = *rest;
        let (to, _handler, _body) = (rest.text()?, rest.text()?, rest.bytes()?);
        let (call, delay) = (rest.since(start), rest.or_default::<_, 1>()?);
        let bounce = match rest.0.split_off_first()? {
            0 => None,
            1 => Some(rest.text()?),
            _ => return None,
        };
        Some(Self { encoded: rest.since(start), to, call, delay, bounce })
    }

    /// Appends the [`PendingSend`](twinrun_proto::stream::PendingSend) that this becomes.
    #[inline]
    pub fn put_pending(&self, from: &str, cause: Option<&str>, is_direct: bool, out: &mut Vec<u8>) {
        out.put_bytes(from.as_bytes());
        out.extend_from_slice(self.call);
        // Its purpose is `Plain` or `Bouncing`.
        out.push(self.bounce.is_some().into());
        out.put_optional(self.bounce);
        out.put_optional(cause.map(str::as_bytes));
        out.push(is_direct.into());
    }
}

#[inline]
pub fn record<'a>(rest: &mut Cursor<'a>) -> Option<RecordRef<'a>> {
    Some(RecordRef {
        version: rest.varint()?,
        schema: rest.varint()?.try_into().ok()?,
        at: Timestamp(rest.word()?),
        value: rest.bytes()?,
        seal: Seal(rest.word()?),
    })
}

#[inline]
pub fn links(mut rest: Cursor) -> Option<Links> {
    let mut links = Links::new();
    for _ in 0..rest.varint()? {
        links.push(PageId {
            shard: ShardId(rest.varint()?.try_into().ok()?),
            number: rest.varint()?,
        });
    }
    rest.0.is_empty().then_some(links)
}

#[inline]
pub fn put_links(links: &[PageId], out: &mut Vec<u8>) {
    out.put_varint(links.len() as u64);
    for PageId { shard, number } in links {
        out.put_varint(shard.0.into());
        out.put_varint(*number);
    }
}
