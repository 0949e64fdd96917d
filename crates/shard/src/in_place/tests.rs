use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use twinrun_proto::outcome::{Commit, Ending, Outcome, Outgoing};
use twinrun_proto::request::{Purpose, Record};
use twinrun_proto::stream::PendingSend;
use twinrun_proto::{Name, codec};

use super::*;
use crate::rig::account;

fn outgoing() -> impl Strategy<Value = Outgoing> {
    let parts = ("\\PC{1,40}", "\\PC*", any::<(Vec<u8>, Option<u32>, Option<String>)>());
    parts.prop_map(|(to, handler, (body, delay, bounce))| Outgoing {
        to: account(&to),
        handler: handler.into(),
        body: body.into(),
        delay: delay.map(|ms| Duration::from_millis(ms.into())),
        bounce: bounce.map(Name::from),
    })
}

fn outcome() -> impl Strategy<Value = Outcome> {
    let bytes = || prop::collection::vec(any::<u8>(), 0..200);
    let lists = (prop::collection::vec(outgoing(), 0..3), prop::collection::vec(0..9u16, 0..2));
    let parts = (any::<(u64, u32, u64, String)>(), [bytes(), bytes(), bytes()], lists);
    parts.prop_map(|((version, schema, at, handler), [value, events, result], (sends, refused))| {
        let commit = Commit {
            record: Record::new(&account("a"), version, schema, Timestamp(at), value.into()),
            handler: handler.into(),
            events: events.into(),
            result: result.into(),
            sends,
            effects: Vec::new(),
            findings: Findings { refused, ..Findings::default() },
        };
        Outcome { ending: Ending::Commit(commit), calls: Seal(at) }
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_commit_is_read_and_copied_as_the_codec_would(outcome in outcome(), cause: Option<String>) {
        let encoded = codec::encode(&outcome);
        let (read, Ending::Commit(commit)) = (CommitRef::of(&encoded).unwrap(), outcome.ending) else {
            unreachable!()
        };
        let Commit { record, handler, events, result, sends, effects, findings } = commit;
        assert_eq!((read.encoded_record, read.record.to_record()), (&*codec::encode(&record), record));
        assert_eq!((read.handler, read.events, read.result), (handler.as_bytes(), &*events, &*result));
        assert_eq!((read.effects, read.findings, read.sends.len()), (effects, findings, sends.len()));
        for (read, send) in read.sends.iter().zip(sends) {
            assert_eq!((read.encoded, read.delay), (&*codec::encode(&send), send.delay));
            let (mut copied, is_direct) = (Vec::new(), cause.is_some());
            read.put_pending("account/a", cause.as_deref(), is_direct, &mut copied);
            let Outgoing { to, handler, body, bounce, delay: _ } = send;
            let purpose = if bounce.is_some() { Purpose::Bouncing } else { Purpose::Plain };
            let (from, cause) = (account("a"), cause.as_deref().map(Name::from));
            let pending = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct };
            assert_eq!(copied, codec::encode(&pending));
        }
    }

    #[test]
    fn nothing_is_read_that_the_codec_refuses(outcome in outcome(), at: prop::sample::Index, byte: u8) {
        let mut encoded = codec::encode(&outcome).to_vec();
        let at = at.index(encoded.len());
        assert!(CommitRef::of(&encoded[..at]).is_none());
        encoded[at] = byte;
        assert!(CommitRef::of(&encoded).is_none() || codec::decode::<Outcome>(&encoded).is_ok());
    }

    #[test]
    fn links_are_encoded_as_the_codec_would(pages: Vec<(u16, u64)>) {
        let page = |(shard, number)| PageId { shard: ShardId(shard), number };
        let (pages, mut encoded): (Links, _) = (pages.into_iter().map(page).collect(), Vec::new());
        put_links(&pages, &mut encoded);
        assert_eq!((&*codec::encode(&pages), links(Cursor(&encoded))), (&*encoded, Some(pages)));
    }
}
