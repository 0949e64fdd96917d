//! The search for the atomic calls that a forced recovery has left half done.
//!
//! Each part of a call is in its shard's history with the call's [`Identity`], which says how many parts
//! there are. So while no call is under way, the histories together show which calls lack some.

use std::fmt::Write;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::commits::Cause;
use crate::cursor::as_text;
use crate::stream::Epoch;
use crate::{Entity, Name, Seal, ShardId, Timestamp};

/// What all the parts of one call have in common, besides their cause.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Decision {
    /// By the host's log.
    pub at: Timestamp,
    /// The caller's own is among them.
    pub parts: u32,
    /// If a send has started the call: its receiver, and [its content](Caller::content_of_send).
    /// Otherwise the cause names the caller.
    pub send: Option<(Entity, Seal)>,
}

/// Tells one run of an atomic call from every other, however alike they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallId(pub Seal);

/// What ties the parts of a call together in the histories. An erasure keeps it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity {
    pub decision: Decision,
    /// Releases before 0.6 gave a call none.
    pub id: Option<CallId>,
}

impl Identity {
    /// In a history, this follows the name of the part's handler, which has no control character.
    pub fn appended_to(&self, handler: &str) -> String {
        let (mut text, Decision { at, parts, send }) = (String::with_capacity(64), &self.decision);
        text.extend([handler, "\n"]);
        push_digits::<16>(at.0, 1, &mut text);
        if let Some(CallId(id)) = self.id {
            text.push('-');
            push_digits::<16>(id.0, 16, &mut text);
        }
        text.push(' ');
        push_digits::<10>((*parts).into(), 1, &mut text);
        if let Some((to, content)) = send {
            _ = write!(text, " {:x} {to}", content.0);
        }
        text
    }

    /// Separates a handler's name from the identity that may follow it.
    pub fn split_off(text: &str) -> (&str, Option<Self>) {
        let Some((handler, suffix)) = text.split_once('\n') else { return (text, None) };
        (handler, Self::parse(suffix))
    }

    fn parse(text: &str) -> Option<Self> {
        let (mut words, hex) = (text.splitn(4, ' '), |word| u64::from_str_radix(word, 16).ok());
        let mut first = words.next()?.split('-').map(hex);
        let (at, parts) = (Timestamp(first.next()??), words.next()?.parse().ok()?);
        let id = first.next().flatten().map(Seal).map(CallId);
        let content = words.next().and_then(hex).map(Seal);
        let send = words.next().map(Entity::decoded).zip(content);
        Some(Self { decision: Decision { at, parts, send }, id })
    }
}

/// As `write!` with zeros up to the `least` width, at a fifth of its cost.
#[inline]
fn push_digits<const BASE: u64>(mut number: u64, least: usize, text: &mut String) {
    let mut digits = [b'0'; 20];
    let mut first = digits.len();
    while number > 0 {
        first -= 1;
        (digits[first], number) = (b"0123456789abcdef"[(number % BASE) as usize], number / BASE);
    }
    text.push_str(as_text(&digits[first.min(digits.len() - least)..]).expect("digits are ASCII"));
}

/// An invocation that makes an atomic call, named so that a repeat of it has the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Caller<'a> {
    Client {
        entity: &'a str,
        key: &'a str,
    },
    /// A send's ID would not do, as a timer that fires again makes a new send.
    Send {
        entity: &'a str,
        content: Seal,
    },
}

impl Caller<'_> {
    pub fn content_of_send(handler: &str, body: &[u8]) -> Seal {
        Seal::of(&(handler, Seal::of_bytes(body)))
    }

    pub fn entity(&self) -> Entity {
        let (Self::Client { entity, .. } | Self::Send { entity, .. }) = self;
        Entity::decoded(entity)
    }
}

/// One run of an atomic call that its host has committed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    pub decision: Decision,
    /// The text of a [`Cause`], with its origin written out.
    pub cause: Option<Name>,
}

impl Call {
    pub fn cause(&self) -> Option<Cause<'_>> {
        self.cause.as_deref().map(|text| Cause::parse(text, ""))
    }

    pub fn caller(&self) -> Option<Caller<'_>> {
        if let Some((to, content)) = &self.decision.send {
            return Some(Caller::Send { entity: to.as_str(), content: *content });
        }
        let Cause { idempotency_key: key, origin, .. } = self.cause()?;
        Some(Caller::Client { entity: origin?, key })
    }
}

/// A call with some of its commits, each as an entity and a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptParts {
    pub call: Call,
    pub parts: Vec<(Entity, u64)>,
}

/// A commit or a waiting send that a client's invocation has led to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    pub origin: Entity,
    pub key: Name,
    pub at: Timestamp,
    pub entity: Entity,
    /// A send that waits for this entity has none.
    pub version: Option<u64>,
}

impl Sequel {
    pub fn of(cause: Cause, at: Timestamp, entity: &str, version: Option<u64>) -> Option<Self> {
        let Cause { origin, idempotency_key, .. } = cause.for_history()?;
        let (origin, key) = (Entity::decoded(origin?), idempotency_key.into());
        Some(Self { origin, key, at, entity: Entity::decoded(entity), version })
    }

    /// Names its invocation in the ID of the line that lists that as lost.
    pub fn line(&self) -> Epoch {
        Epoch(Seal::of(self).0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundCall {
    pub id: Option<CallId>,
    pub kept: KeptParts,
    /// What other half-done runs of the same caller have kept, on entities where this one has nothing.
    pub of_other_runs: Vec<(Entity, u64)>,
}

impl FoundCall {
    pub fn new(id: Option<CallId>, kept: KeptParts) -> Self {
        Self { id, kept, of_other_runs: Vec::new() }
    }

    /// Names the call in the ID of the line that lists it.
    pub fn line(&self) -> Epoch {
        Epoch(self.id.map_or_else(|| Seal::of(&self.kept.call), |id| id.0).0)
    }
}

/// Chosen at random. A shard follows only the search that has paused it last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchId(pub u64);

/// Each is logged, so that no answer rests on one machine's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchAsk {
    Status,
    /// Release 0.5 logged this question if its seal was damaged, so it must still decode.
    PartsOfEarlierRelease {
        since: Timestamp,
        page: Option<u64>,
    },
    /// It is answered as any command is.
    Step(SearchId, SearchStep),
    /// For the calls that earlier searches have listed.
    Lines,
    /// For the sequels among the sends that have waited only from this time on. `after` is the `next` of
    /// the answer before, or else empty.
    Sends {
        since: Timestamp,
        after: Bytes,
    },
    /// For the parts that were decided from this time on, in the shard's copy of the pages that `origin`
    /// has written. `page` is the `next` of the answer before.
    Parts {
        origin: ShardId,
        since: Timestamp,
        page: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchStep {
    Pause,
    /// Releases before 0.6 logged this in the place of `ListFound`.
    List(Vec<KeptParts>),
    Resume,
    /// Of these invocations, the shard lists those that are its own and have no outcome.
    ListLost(Vec<Sequel>),
    /// Of these half-done calls, the shard lists those whose callers it holds.
    ListFound(Vec<FoundCall>),
    /// No other shard has any of this one's slots, so it may run the work that it has held back.
    ConfirmSlots,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchAnswer {
    Status(SearchStatus),
    Parts { found: Vec<FoundCall>, sequels: Vec<Sequel>, next: Option<u64> },
    Lines { listed: Vec<Epoch>, discarded: Vec<Epoch> },
    Sends { sequels: Vec<Sequel>, next: Option<Bytes> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchStatus {
    pub is_paused: bool,
    /// The shard may have lost parts of the calls that were decided from this time on.
    pub lost_since: Option<Timestamp>,
    /// Parts of the calls that were decided up to this time may have expired from its history.
    pub expired_through: Option<Timestamp>,
    /// It has no call that may yet be decided, and no part that may yet commit.
    pub is_quiet: bool,
    /// How many shards it knows of.
    pub shards: u16,
    /// Its slots, and how many shards the cluster was founded with.
    pub slots: Option<(crate::slots::SlotRange, u16)>,
    /// The shard that it was split from.
    pub parent: Option<ShardId>,
}

#[test]
fn an_identity_reads_back_from_behind_its_handler() {
    let receiver = Entity::new("account", "ann and bob").unwrap();
    for send in [None, Some((receiver, Seal(7)))] {
        for id in [None, Some(CallId(Seal(255)))] {
            let decision = Decision { at: Timestamp(99), parts: 65, send: send.clone() };
            let identity = Identity { decision, id };
            let text = identity.appended_to("pay");
            assert_eq!(Identity::split_off(&text), ("pay", Some(identity)));
        }
    }
    assert_eq!(Identity::split_off("pay"), ("pay", None));
}

#[test]
fn an_identity_is_written_as_the_standard_formatter_would() {
    for number in [0, 9, 10, 0xabc, 1 << 32, u64::MAX] {
        let (at, parts) = (Timestamp(number), number as u32);
        let decision = Decision { at, parts, send: None };
        let identity = Identity { decision, id: Some(CallId(Seal(number))) };
        assert_eq!(identity.appended_to("pay"), format!("pay\n{number:x}-{number:016x} {parts}"));
    }
}
