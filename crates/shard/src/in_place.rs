//! Reads the outcome of a commit where it lies. Nearly every turn is one, on every replica.

use serde::Deserialize;
use twinrun_proto::effect::{Effect, Findings};
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::RecordRef;
use twinrun_proto::{Seal, codec};

/// An [`Ending::Commit`](twinrun_proto::outcome::Ending::Commit) that borrows from its encoding.
pub struct CommitRef<'a> {
    pub record: RecordRef<'a>,
    /// The record's encoding, which is how its state row begins.
    pub encoded_record: &'a [u8],
    pub rest: Rest<'a>,
}

/// The fields of an outcome that follow a commit's record.
#[derive(Deserialize)]
pub struct Rest<'a> {
    pub handler: &'a str,
    pub events: &'a [u8],
    pub result: &'a [u8],
    pub sends: Vec<Outgoing>,
    pub effects: Vec<Effect>,
    pub findings: Findings,
    _calls: Seal,
}

impl<'a> CommitRef<'a> {
    /// `None` unless this is the encoded outcome of a commit.
    #[inline]
    pub fn of(outcome: &'a [u8]) -> Option<Self> {
        let [0, commit @ ..] = outcome else { return None };
        let (record, rest) = postcard::take_from_bytes(commit).ok()?;
        let encoded_record = &commit[..commit.len() - rest.len()];
        Some(Self { record, encoded_record, rest: codec::decode(rest).ok()? })
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::Timestamp;
    use twinrun_proto::outcome::{Commit, Ending, Outcome};

    use super::*;
    use crate::rig;

    #[test]
    fn it_reads_what_the_owned_type_wrote() {
        let encode = |ending| codec::encode(&Outcome { ending, calls: Seal(7) });
        let findings = Findings { refused: vec![3], ..Findings::default() };
        let commit = rig::commit(&rig::account("a"), 9, Timestamp(5));
        let commit = Commit { events: "[1]".into(), findings, ..commit };
        let encoded = encode(Ending::Commit(commit.clone()));

        let CommitRef { record: read, encoded_record, rest } = CommitRef::of(&encoded).unwrap();
        let Commit { record, handler, events, result, sends, effects, findings } = commit;
        assert_eq!((encoded_record, read.to_record()), (&codec::encode(&record)[..], record));
        assert_eq!((rest.handler, rest.events, rest.result), (&*handler, &*events, &*result));
        assert_eq!((rest.sends, rest.effects, rest.findings), (sends, effects, findings));
        assert!(CommitRef::of(&encode(Ending::NeedsPrelude)).is_none());
        assert!(CommitRef::of(&encoded[..encoded.len() - 1]).is_none());
    }
}
