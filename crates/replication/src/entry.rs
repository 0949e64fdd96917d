//! The format of a log entry: a marker, a [`Header`], an opaque payload, and a seal that ties them
//! to their place in the shard's log.
//!
//! The first release wrote no marker or header. All that precedes such an entry's seal is payload.

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{LogEntry, LogId, TERMS_PER_RECOVERY};
use twinrun_proto::proof::{Agreement, Place};
use twinrun_proto::version::Version;
use twinrun_proto::view::REPLICAS;
use twinrun_proto::{NodeId, Seal, ShardId, Timestamp, codec};

use crate::Membership;

/// The first byte of every entry that has a header. It is also the header's version.
const MARKER: u8 = 0x80;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The leader's latest, if it has not logged it yet. This is how followers learn of commits.
    pub agreement: Option<Agreement>,
    /// In force from this entry on.
    pub membership: Option<Membership>,
    /// In the first entry of a term: the other replicas' votes, which elected its leader.
    pub votes: Option<Vec<Vote>>,
}

/// One replica's vote, with the end of its own log, so that anyone can repeat the comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub node: NodeId,
    pub last: LogId,
    seal: Seal,
}

impl Vote {
    pub fn new(shard: ShardId, term: u64, node: NodeId, last: LogId) -> Self {
        Self { node, last, seal: Seal::of(&(shard, term, node, last)) }
    }

    /// Whether it entitles a log that ends with `last` to lead in `term`.
    fn elects(self, shard: ShardId, term: u64, last: LogId) -> bool {
        self == Self::new(shard, term, self.node, self.last) && last >= self.last
    }
}

/// The entry that begins a term, and the one before it, with which its leader's log ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Election {
    pub before: LogId,
    pub first: LogEntry,
    /// The membership at `before`, unless it has been lost with a store.
    pub electorate: Option<Membership>,
}

impl Election {
    /// Whether the entry is intact, and its votes bear it out.
    pub fn is_sound(&self, shard: ShardId) -> bool {
        check(shard, self.before, std::slice::from_ref(&self.first), self.first.term).is_ok()
            && self.has_enough_votes()
    }

    /// Repeats the candidate's count, as one that miscounts could otherwise lead five with two.
    fn has_enough_votes(&self) -> bool {
        let votes = parse(&self.first).and_then(|it| it.header?.votes);
        let (Some(votes), Some(electorate)) = (votes, &self.electorate) else { return true };
        // Any vote is enough for three seats, and an operator's order for any number.
        electorate.quorum().seats() <= REPLICAS
            || self.first.term.is_multiple_of(TERMS_PER_RECOVERY)
            || electorate.could_elect(|node| votes.iter().any(|it| it.node == node))
    }
}

/// An entry, taken apart.
pub struct Parts<'a> {
    /// `None` for an entry of the first release.
    pub header: Option<Header>,
    pub payload: &'a [u8],
    pub seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Damaged,
    OutOfOrder,
    /// This entry begins a term whose leader had a log that was behind one of its voters'.
    Unelected(LogId),
}

pub fn id(entry: &LogEntry) -> LogId {
    LogId { term: entry.term, index: entry.index }
}

/// Makes an entry, whose payload `write` appends to the buffer that it is given.
pub fn build(
    Place { shard, term, index }: Place,
    header: &Header,
    size_hint: usize,
    write: impl FnOnce(&mut Vec<u8>),
) -> LogEntry {
    let mut data = Vec::with_capacity(size_hint + 128);
    data.push(MARKER);
    codec::encode_into(header, &mut data);
    write(&mut data);
    let seal = seal_at(Place { shard, term, index }, &data);
    data.extend(seal.0.to_le_bytes());
    LogEntry { index, term, data: data.into() }
}

/// The payload of a forced election has a version, no time and no items. Earlier releases left it empty,
/// so the state machine can tell their recoveries from later ones.
pub fn write_forced_payload(payload: &mut Vec<u8>) {
    let (is_compressed, at, items) = (false, Timestamp::default(), &[(); 0][..]);
    codec::encode_into(&(Version::LOGGED_RECOVERIES, is_compressed, at, items), payload);
}

/// Takes an entry apart without hashing it. `None` if it is malformed.
pub fn parse(entry: &LogEntry) -> Option<Parts<'_>> {
    let (content, seal) = entry.data.split_last_chunk()?;
    let seal = Seal(u64::from_le_bytes(*seal));
    let [MARKER, rest @ ..] = content else {
        return Some(Parts { header: None, payload: content, seal });
    };
    let (header, payload) = postcard::take_from_bytes(rest).ok()?;
    Some(Parts { header: Some(header), payload, seal })
}

pub fn is_sealed(shard: ShardId, entry: &LogEntry) -> bool {
    let place = Place { shard, term: entry.term, index: entry.index };
    let parts = entry.data.split_last_chunk();
    parts.is_some_and(|(content, seal)| seal_at(place, content).0.to_le_bytes() == *seal)
}

/// Checks that entries are intact, and could follow `after` in the log of a leader of `term`.
pub fn check(shard: ShardId, after: LogId, entries: &[LogEntry], term: u64) -> Result<(), Flaw> {
    let mut previous = after;
    for entry in entries {
        let is_next = previous.index.checked_add(1) == Some(entry.index);
        if !is_next || !(previous.term.max(1)..=term).contains(&entry.term) {
            return Err(Flaw::OutOfOrder);
        }
        let parts = parse(entry).filter(|_| is_sealed(shard, entry)).ok_or(Flaw::Damaged)?;
        if let Some(votes) = parts.header.and_then(|header| header.votes)
            && (votes.is_empty() || !votes.iter().all(|it| it.elects(shard, entry.term, previous)))
        {
            return Err(Flaw::Unelected(id(entry)));
        }
        previous = id(entry);
    }
    Ok(())
}

fn seal_at(place: Place, content: &[u8]) -> Seal {
    Seal::of(&place).then(Seal::of_bytes(content))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(3);

    fn entry(term: u64, index: u64, votes: Option<Vec<Vote>>) -> LogEntry {
        let header = Header { votes, ..Header::default() };
        build(Place { shard: SHARD, term, index }, &header, 0, |data| data.extend(b"payload"))
    }

    #[test]
    fn a_follower_checks_each_entry_and_the_votes_for_its_term() {
        let after = LogId { term: 2, index: 5 };
        let vote = |term, index| Vote::new(SHARD, term, NodeId(1), LogId { term: 2, index });
        let unelected = Err(Flaw::Unelected(LogId { term: 3, index: 6 }));
        for (entry, expected) in [
            (entry(2, 6, None), Ok(())),
            (entry(2, 7, None), Err(Flaw::OutOfOrder)),
            (entry(1, 6, None), Err(Flaw::OutOfOrder)),
            (entry(4, 6, None), Err(Flaw::OutOfOrder)),
            (LogEntry { term: 3, ..entry(2, 6, None) }, Err(Flaw::Damaged)),
            (entry(3, 6, Some(vec![vote(3, 5), vote(3, 4)])), Ok(())),
            (entry(3, 6, Some(vec![vote(3, 5), vote(3, 6)])), unelected),
            (entry(3, 6, Some(vec![vote(2, 5)])), unelected),
            (entry(3, 6, Some(Vec::new())), unelected),
        ] {
            assert_eq!(check(SHARD, after, std::slice::from_ref(&entry), 3), expected, "{entry:?}");
        }
    }

    #[test]
    fn a_follower_repeats_the_count_of_votes() {
        use crate::membership::tests::{membership, replicas};
        let before = LogId { term: 2, index: 5 };
        for (electorate, term, voters, is_sound) in [
            ("a1 b1 c1", 3, "b1", true),
            ("a1 b1 c1 d1 e1", 3, "b1 c1", true),
            ("a1 b1 c1 d1 e1", 3, "b1", false),
            ("a1 b1 c1 d1 e1", 3, "b1 b2", false),
            ("a1 b1 c1 d1 e1", 3, "b1 f1", false),
            ("; a1 b1 c1 d1 e1", 3, "b1", false),
            ("a1 b1 c1 d1", 3, "b1", false),
            ("a1 b1 c1/d1", 3, "b1", true),
            ("a1 b1 c1 d1 e1", TERMS_PER_RECOVERY, "b1", true),
            // Release 0.6 elected so in the middle of a move.
            ("a1 b1; c1 d1", 3, "b1", true),
        ] {
            let votes =
                replicas(voters).into_iter().map(|it| Vote::new(SHARD, term, it.node, before));
            let first = entry(term, 6, Some(votes.collect()));
            let election = Election { before, first, electorate: Some(membership(electorate)) };
            assert_eq!(election.is_sound(SHARD), is_sound, "{voters} under {electorate}");
        }
    }

    #[test]
    fn an_entry_of_the_first_release_is_all_payload() {
        for content in [&[][..], &[1, 2, 3]] {
            let seal = seal_at(Place { shard: SHARD, term: 1, index: 1 }, content);
            let data = [content, &seal.0.to_le_bytes()].concat().into();
            let entry = LogEntry { term: 1, index: 1, data };
            let parts = parse(&entry).unwrap();
            assert!(is_sealed(SHARD, &entry) && parts.header.is_none());
            assert_eq!((parts.payload, parts.seal), (content, seal));
        }
    }
}
