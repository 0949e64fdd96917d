//! Encodes a log entry item by item, as its leader decides on them.
//!
//! Nearly every item is a turn, whose subject and outcome are encoded already and are only copied.
//! The derived encoding of [`Entry`](crate::entry::Entry) remains the definition, and the test holds
//! this module to it.

use twinrun_proto::cursor::Put;
use twinrun_proto::request::Request;
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, Timestamp, TokenId, codec};

use super::{Attestors, Item, KeyStep, NamedHandler, SharedStep, Unpacked, packing};

/// The tag of [`Item::Turns`].
const TURNS: u8 = 0;

#[derive(Default)]
pub struct EntryWriter {
    /// As in [`Entry`](crate::entry::Entry).
    pub version: Version,
    pub at: Timestamp,
    items: usize,
    /// The items that come before all the others.
    first: Vec<u8>,
    rest: Vec<u8>,
    /// If the last item holds turns: where their count lies in `rest`, and that count.
    turns: Option<(usize, usize)>,
    /// That of the last [`Item::Caller`].
    caller: Option<TokenId>,
    /// That of the last [`SharedStep::Table`].
    shared: Seal,
}

/// A [`Turn`](crate::entry::Turn) whose subject and outcome are encoded.
pub struct EncodedTurn<'a> {
    pub subject: &'a [u8],
    pub retried: bool,
    pub outcome: &'a [u8],
    pub attestations: Seal,
    pub request: Option<&'a Request>,
}

impl EntryWriter {
    pub fn with_capacity(bytes: usize) -> Self {
        let [first, rest] = [bytes / 4, bytes].map(Vec::with_capacity);
        Self { first, rest, ..Self::default() }
    }

    pub fn push(&mut self, item: &Item) {
        (self.items, self.turns) = (self.items + 1, None);
        codec::encode_into(item, &mut self.rest);
    }

    /// Puts an item ahead of those that were pushed, so that it parts no turns from their attestors.
    pub fn push_first(&mut self, item: &Item) {
        self.items += 1;
        codec::encode_into(item, &mut self.first);
    }

    /// Says whose the next client's invocation is. That takes no bytes if it is the last one's too.
    #[inline]
    pub fn set_caller(&mut self, token: Option<&TokenId>) {
        if self.caller.as_ref() != token {
            self.caller = token.copied();
            self.push(&Item::Caller(self.caller));
        }
    }

    /// Says which table of shared data the next crews were given.
    #[inline]
    pub fn set_shared(&mut self, digest: Seal) {
        if self.shared != digest {
            self.shared = digest;
            self.push(&Item::Shared(SharedStep::Table(digest)));
        }
    }

    /// Names the handler of the next client's invocation, if it may end without a commit.
    pub fn name_handler(&mut self, request: &Request) {
        self.push(&Item::Keys(KeyStep::Handler(NamedHandler::of(request))));
    }

    /// Whether the last item holds turns, so that more may be pushed.
    pub fn takes_turns(&self) -> bool {
        self.turns.is_some()
    }

    pub fn start_turns(&mut self, attestors: &Attestors) {
        self.items += 1;
        codec::encode_into(&(TURNS, attestors, 0_usize), &mut self.rest);
        self.turns = Some((self.rest.len() - 1, 0));
    }

    #[inline]
    pub fn push_turn(&mut self, turn: EncodedTurn) {
        let (at, count) = self.turns.as_mut().expect("a turn follows its attestors");
        *count += 1;
        // The count is a varint, which grows a byte at each power of 128.
        for (place, shift) in (*at..).zip((0..=count.ilog2()).step_by(7)) {
            let (digit, higher) = ((*count >> shift) as u8 & 0x7f, *count >> shift >> 7);
            if shift > 0 && *count == 1 << shift {
                self.rest.insert(place, 0);
            }
            self.rest[place] = digit | u8::from(higher > 0) << 7;
        }
        let EncodedTurn { subject, retried, outcome, attestations, request } = turn;
        self.rest.extend_from_slice(subject);
        self.rest.push(retried.into());
        self.rest.put_bytes(outcome);
        self.rest.put_word(attestations.0);
        self.rest.push(request.is_some().into());
        request.inspect(|request| codec::encode_into(request, &mut self.rest));
    }

    /// The log adds the seal.
    pub fn encode_into(self, data: &mut Vec<u8>) -> Unpacked {
        let start = data.len();
        codec::encode_into(&self.version, data);
        let (packed, content) = (data.len(), self.into_content());
        packing::pack(&content, data);
        Unpacked::checked(data, start, packed, content)
    }

    /// Decodes what has been pushed.
    pub fn items(self) -> Vec<Item> {
        codec::decode::<(Timestamp, _)>(&self.into_content()).expect("it was encoded here").1
    }

    /// The turns move up within their own buffer, whose cache lines are warm.
    fn into_content(self) -> Vec<u8> {
        let Self { at, items, first, mut rest, .. } = self;
        codec::with_encoded(&(at, items), |header| {
            let (front, length) = (header.len() + first.len(), rest.len());
            rest.resize(front + length, 0);
            rest.copy_within(..length, front);
            rest[..header.len()].copy_from_slice(header);
            rest[header.len()..front].copy_from_slice(&first);
        });
        rest
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::outcome::Ending;

    use super::*;
    use crate::entry::Entry;
    use crate::rig::{account, attestors, request, turn};

    #[test]
    fn it_writes_the_derived_encoding() {
        let request = request(&account("ann"), "key");
        let (mut writer, mut items) = (EntryWriter::default(), vec![Item::Barrier]);
        for count in [1, 127, 128, 129, 16_385] {
            writer.start_turns(&attestors());
            let turns = (0..count).map(|n| {
                let ending = Ending::Decline { reason: "no".repeat(n % 100) };
                let mut turn = turn(&request.subject, Seal(0), ending);
                turn.candidate.retried = n % 2 == 0;
                turn.request = (n % 3 == 0).then(|| request.clone().into());
                writer.push_turn(EncodedTurn {
                    subject: &codec::encode(&request.subject),
                    retried: turn.candidate.retried,
                    outcome: &turn.outcome,
                    attestations: turn.attestations,
                    request: turn.request.as_deref(),
                });
                turn
            });
            items.push(Item::Turns { attestors: attestors(), turns: turns.collect() });
        }
        writer.push_first(&Item::Barrier);
        assert!(writer.takes_turns());
        items.push(Item::Read { entity: account("ann"), nonce: Seal(4) });
        writer.push(items.last().unwrap());
        assert!(!writer.takes_turns());

        let (mut written, mut derived) = (Vec::new(), Vec::new());
        writer.encode_into(&mut written);
        Entry { items, ..Entry::default() }.encode_into(&mut derived);
        assert!(written == derived);
    }
}
