//! A commit, the state row that it writes, and the conclusion that it leaves.

use std::time::Duration;

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::atomic::search::Identity;
use twinrun_proto::client::Sends;
use twinrun_proto::codec;
use twinrun_proto::commits::Cause;
use twinrun_proto::effect::{Effect, Findings};
use twinrun_proto::outcome::Member;
use twinrun_proto::outcome::{Outcome, Outgoing};
use twinrun_proto::proof::{Concluded, Conclusion, End, Statement};
use twinrun_proto::request::Purpose;
use twinrun_proto::request::RecordRef;
use twinrun_proto::{InvocationId, Seal, ShardId, Timestamp};

use super::cursor::{Cursor, Put};
use crate::rows::{Links, PageId};

/// A [`Commit`](twinrun_proto::outcome::Commit) that borrows from its encoded outcome.
pub struct CommitRef<'a> {
    pub record: RecordRef<'a>,
    /// The record's encoding, which is how its state row begins.
    pub encoded_record: &'a [u8],
    pub handler: &'a str,
    pub events: &'a [u8],
    pub result: &'a [u8],
    pub sends: &'a [OutgoingRef<'a>],
    /// `None` if both are empty, as they usually are.
    pub effects_and_findings: Option<Box<(Vec<Effect>, Findings)>>,
    /// Empty unless its build has indexes for its type, and its handler has taken the state.
    pub index_entries: &'a [u8],
    /// Set if it is a part of an atomic call.
    pub call: Option<&'a Identity>,
}

/// An [`Outgoing`] that borrows from its encoding.
pub struct OutgoingRef<'a> {
    pub encoded: &'a [u8],
    pub to: &'a str,
    /// The encodings of its receiver, handler and body.
    call: &'a [u8],
    pub delay: Option<Duration>,
    bounce: Option<&'a str>,
}

impl<'a> CommitRef<'a> {
    /// `None` unless this is the encoded outcome of a commit.
    #[inline(always)]
    pub fn of(outcome: &'a [u8], arena: &'a Bump) -> Option<Self> {
        let start = Cursor(outcome.strip_prefix(&[0])?);
        let mut rest = start;
        let (record, encoded_record) = (record(&mut rest)?, rest.since(start));
        let (handler, events, result) = (rest.text()?, rest.bytes()?, rest.bytes()?);
        let sends: &[_] = match rest.count()? {
            0 => &[],
            1 => std::slice::from_ref(arena.alloc(OutgoingRef::read(&mut rest)?)),
            count => OutgoingRef::read_many(&mut rest, count, arena)?,
        };
        let effects_and_findings = if rest.skip([0; 4]) { None } else { Some(rest.decode()?) };
        let index_entries = Outcome::read_end(rest)?;
        Some(Self {
            record,
            encoded_record,
            handler,
            events,
            result,
            sends,
            effects_and_findings,
            index_entries,
            call: None,
        })
    }
}

impl<'a> OutgoingRef<'a> {
    #[inline(always)]
    fn read(rest: &mut Cursor<'a>) -> Option<Self> {
        let start = *rest;
        let (to, _handler, _body) = (rest.text()?, rest.text()?, rest.bytes()?);
        let (call, delay) = (rest.since(start), rest.or_default::<_, 1>()?);
        let bounce = rest.optional_text()?;
        Some(Self { encoded: rest.since(start), to, call, delay, bounce })
    }

    #[inline(never)]
    fn read_many(rest: &mut Cursor<'a>, count: usize, arena: &'a Bump) -> Option<&'a [Self]> {
        let mut sends = ArenaVec::with_capacity_in(count.min(16), arena);
        for _ in 0..count {
            sends.push(Self::read(rest)?);
        }
        Some(sends.into_bump_slice())
    }

    /// Appends the [`PendingSend`](twinrun_proto::stream::PendingSend) that this becomes.
    #[inline]
    pub fn put_pending(
        &self,
        from: &str,
        cause: Option<Cause>,
        is_direct: bool,
        out: &mut Vec<u8>,
    ) {
        out.put_bytes(from.as_bytes());
        out.extend_from_slice(self.call);
        let (purpose, bounce) = Outgoing::purpose_of(self.bounce);
        match purpose {
            Purpose::Plain | Purpose::Bouncing => out.push(bounce.is_some().into()),
            _ => codec::encode_into(&purpose, out),
        }
        out.put_optional(bounce);
        Cause::put(cause.map(|it| it.for_send(is_direct)), from, out);
        out.push(is_direct.into());
    }
}

/// The [`Conclusion`] of a client's invocation that has just committed.
pub struct Committed<'a> {
    pub request: Seal,
    pub attempts: u8,
    pub result: &'a [u8],
    pub version: u64,
    pub crew: &'a [Member],
    pub sends: &'a [(ShardId, u64)],
}

impl Committed<'_> {
    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        const COMMITTED: u8 = 0;
        out.put_word(self.request.0);
        out.extend_from_slice(&[self.attempts, COMMITTED]);
        out.put_bytes(self.result);
        out.put_varint(self.version);
        out.put_varint(self.crew.len() as u64);
        self.crew.iter().for_each(|member| out.extend_from_slice(&member.node.0.to_le_bytes()));
        out.put_varint(self.sends.len() as u64);
        for (to, position) in self.sends {
            out.put_varint(to.0.into());
            out.put_varint(*position);
        }
        // A commit leaves no orphans.
        out.push(0);
    }

    /// The seal of [`Committed::to_concluded`], from what [`Committed::put`] wrote.
    #[inline]
    pub fn seal_concluded(&self, id: InvocationId, encoded: &[u8]) -> Seal {
        let are_sends_pending = !self.sends.is_empty();
        Seal::of_pieces([&[Concluded::TAG], &id.0, encoded, &[are_sends_pending.into()]])
    }

    #[inline]
    pub fn to_concluded(&self, id: InvocationId) -> Concluded {
        let Self { request, attempts, result, version, crew, sends } = *self;
        let (result, mut copies) = (Bytes::copy_from_slice(result), SmallVec::new());
        crew.iter().for_each(|member| copies.push(member.node));
        let end = End::Committed { result, version, copies, sends: SmallVec::from_slice(sends) };
        let conclusion = Conclusion { request, attempts, end, orphans: Vec::new() };
        let sends = if sends.is_empty() { Sends::Committed } else { Sends::Pending };
        Concluded { id, conclusion, sends }
    }
}

#[inline(always)]
pub fn record<'a>(rest: &mut Cursor<'a>) -> Option<RecordRef<'a>> {
    Some(RecordRef {
        version: rest.varint()?,
        schema: rest.varint()?.try_into().ok()?,
        at: Timestamp(rest.word()?),
        value: rest.bytes()?,
        seal: Seal(rest.word()?),
    })
}

/// Adds those that follow a state row's record to `links`, and gives what is left of the row.
#[inline(always)]
pub fn read_links<'a>(mut rest: Cursor<'a>, links: &mut Links) -> Option<&'a [u8]> {
    for _ in 0..rest.varint()? {
        links.push(PageId { shard: rest.shard()?, number: rest.varint()? });
    }
    Some(rest.0)
}

#[inline(always)]
pub fn put_links(links: &[PageId], out: &mut Vec<u8>) {
    out.put_varint(links.len() as u64);
    for PageId { shard, number } in links {
        out.put_varint(shard.0.into());
        out.put_varint(*number);
    }
}
