//! A [`Record`](crate::request::Record) that stays in its encoding.
//!
//! A state row, an outcome and a dispatch all hold the same bytes for it, so a leader passes it on as
//! a slice. An empty slice stands for an entity that was never written.

use crate::atomic::JOINT_TAG;
use crate::cursor::Cursor;
use crate::request::RecordRef;
use crate::{Seal, Timestamp};

/// As [`Record::seal_of`](crate::request::Record::seal_of).
#[inline]
pub fn seal_of(record: &[u8]) -> Seal {
    record.last_chunk().map_or(Seal::default(), |seal| Seal(u64::from_le_bytes(*seal)))
}

/// The record in an encoded [`Outcome`](crate::outcome::Outcome), if that writes to the entity whose run it is in.
#[inline]
pub fn written_by(outcome: &[u8]) -> Option<&[u8]> {
    let ([0, start @ ..] | [JOINT_TAG, 1, start @ ..]) = outcome else { return None };
    let mut rest = Cursor(start);
    read(&mut rest).map(|_| rest.since(Cursor(start)))
}

#[inline(always)]
pub fn read<'a>(from: &mut Cursor<'a>) -> Option<RecordRef<'a>> {
    Some(RecordRef {
        version: from.varint()?,
        schema: from.varint()?.try_into().ok()?,
        at: Timestamp(from.word()?),
        value: from.bytes()?,
        seal: Seal(from.word()?),
    })
}

#[test]
fn only_a_commit_has_a_record() {
    use crate::codec::encode;
    use crate::outcome::{Commit, Ending, Outcome};
    use crate::request::Record;

    let record = Record::new(&"account/ann".parse().unwrap(), 300, 1, Timestamp(5), "{}".into());
    let (handler, events, result, sends, effects, findings) = Default::default();
    let commit =
        Commit { record: record.clone(), handler, events, result, sends, effects, findings };
    let [committed, declined] =
        [Ending::Commit(commit), Ending::Decline { reason: "no".repeat(50) }]
            .map(|ending| encode(&Outcome::new(ending, Seal(1))));
    assert_eq!([written_by(&committed), written_by(&declined)], [Some(&encode(&record)[..]), None]);
    assert_eq!([seal_of(&encode(&record)), seal_of(&[])], [record.seal, Record::seal_of(None)]);
}
