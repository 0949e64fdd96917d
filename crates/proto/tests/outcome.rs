//! A commit that is encoded from a handler's buffers has the bytes of the decoded type.

use std::time::Duration;

use twinrun_proto::effect::{Effect, EffectId, Findings};
use twinrun_proto::outcome::{Commit, CommitRef, Ending, Outcome, Outgoing};
use twinrun_proto::request::RecordRef;
use twinrun_proto::{Entity, InvocationId, Seal, Timestamp, codec};

#[test]
fn a_borrowed_commit_encodes_as_an_owned_one() {
    let entity = Entity::new("account", "alice").unwrap();
    for (number, items) in [(0, 0), (127, 1), (128, 2), (u64::MAX, 200)] {
        let value = vec![b'7'; items];
        let record = RecordRef::new(&entity, number, number as u32, Timestamp(number), &value);
        let (delay, body) = (Some(Duration::from_secs(number)), "{}".into());
        let send = Outgoing { to: entity.clone(), handler: "in".into(), body, delay, bounce: None };
        let bouncing = Outgoing { delay: None, bounce: Some("back".into()), ..send.clone() };
        let effect = Effect {
            ordinal: 300,
            service: "bank".into(),
            request: "pay".into(),
            timeout: Duration::from_secs(1),
            on_outcome: "paid".into(),
            on_orphan: None,
            memo: "1".into(),
            trace: None,
        };
        let settled = vec![(EffectId::new(InvocationId([3; 16]), 1), true); items];
        let commit = Commit {
            record: record.to_record(),
            handler: "transfer".into(),
            events: "[1]".into(),
            result: "null".into(),
            sends: [send, bouncing].into_iter().cycle().take(items).collect(),
            effects: vec![effect; items / 2],
            findings: Findings { unknown: vec![200; items], refused: vec![1; items / 2], settled },
        };
        let Commit { handler, events, result, sends, effects, findings, .. } = &commit;
        let (sends, mut encoded) = (&sends.iter().cloned().collect(), Vec::new());
        CommitRef { record, handler, events, result, sends, effects, findings }
            .encode_into(&mut encoded);
        encoded.extend(9_u64.to_le_bytes());

        assert_eq!(Outcome::record(&encoded).unwrap().to_record(), commit.record);
        assert_eq!(encoded, codec::encode(&Outcome::new(Ending::Commit(commit), Seal(9))));
    }
    let declined = Outcome::new(Ending::Decline { reason: "x".repeat(40) }, Seal(9));
    assert!(Outcome::record(&codec::encode(&declined)).is_none());
}
