use std::time::Duration;

use bumpalo::Bump;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use twinrun_proto::effect::{EffectKey, Findings};
use twinrun_proto::outcome::{Commit, Ending, Outcome, Outgoing};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::request::{Origin, Purpose, Record, Request};
use twinrun_proto::stream::{Batch, Content, Epoch, PendingSend, Predecessor, SendId, StreamId};
use twinrun_proto::{InvocationId, Name, NodeId, Seal, ShardId, Timestamp, codec};

use super::*;
use crate::entry::{Entry, Item, Receiving, Turn};
use crate::rig::{self, account};
use crate::rows::{InLineKey, Key, Links, PageId, Parked, Queued, Retry, Unacknowledged};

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
        Outcome::new(Ending::Commit(commit), Seal(at))
    })
}

fn send_id() -> impl Strategy<Value = SendId> {
    any::<(u16, u16, u64, u64)>().prop_map(|(from, to, epoch, position)| {
        StreamId { from: ShardId(from), to: ShardId(to), epoch: Epoch(epoch) }.at(position)
    })
}

fn pending() -> impl Strategy<Value = PendingSend> {
    (outgoing(), 0..5usize, any::<(Option<String>, bool)>()).prop_map(
        |(send, purpose, (cause, is_direct))| {
            let key = EffectKey::new(ShardId(300), InvocationId([7; 16]), 1);
            let of_effects = [Purpose::Outcome(key), Purpose::Repair(key)];
            let purpose = [&[Purpose::Plain, Purpose::Bouncing, Purpose::Bounce], &of_effects[..]]
                .concat()[purpose];
            let Outgoing { to, handler, body, bounce, delay: _ } = send;
            let (from, cause) = (account("a"), cause.map(Name::from));
            PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct }
        },
    )
}

fn batch() -> impl Strategy<Value = Batch> {
    let parts =
        (send_id(), prop::collection::vec(pending(), 0..4), 0..3usize, 0..3usize, any::<u64>());
    parts.prop_map(|(SendId { stream, position: first }, sends, predecessor, content, floor)| {
        let mut bytes = Vec::new();
        (0..).zip(&sends).for_each(|(offset, send)| Batch::encode_send(offset, send, &mut bytes));
        let predecessor =
            [Predecessor::None, Predecessor::SameEpoch, Predecessor::Epoch(Epoch(floor))]
                [predecessor];
        let contents =
            [Content::Sends(bytes.clone().into()), Content::Probe, Content::Control(bytes.into())];
        Batch {
            stream,
            predecessor,
            first,
            length: sends.len() as u64,
            floor,
            content: contents[content].clone(),
        }
    })
}

fn turn() -> impl Strategy<Value = Turn> {
    let parts = (pending(), prop::option::of(send_id()), outcome(), any::<(String, bool, bool)>());
    parts.prop_map(|(send, id, outcome, (key, retried, suspends))| {
        let origin = id.map_or(Origin::Client { key: key.into() }, |id| id.origin(send.purpose));
        let request = Request::new(send.to, origin, send.handler, send.body);
        let mut turn = rig::turn(&request.subject, outcome.calls, outcome.ending);
        (turn.candidate.retried, turn.request) = (retried, suspends.then(|| request.into()));
        turn
    })
}

fn item() -> impl Strategy<Value = Item> {
    let accept = |statement: Batch| {
        let place = Place { shard: statement.stream.from, term: 200, index: statement.first };
        let proof = Proof::of(place, [1, 2].map(NodeId), statement.seal());
        Item::Receiving(Receiving::Accept(Proven { statement, proof }))
    };
    prop_oneof![
        prop::collection::vec(turn(), 0..3)
            .prop_map(|turns| Item::Turns { attestors: rig::attestors(), turns }),
        (outgoing(), any::<u64>())
            .prop_map(|(it, nonce)| Item::Read { entity: it.to, nonce: Seal(nonce) }),
        batch().prop_map(accept),
        send_id().prop_map(|id| Item::Receiving(Receiving::Reacknowledge(id.stream))),
    ]
}

fn assert_is_read(read: &ItemRef, item: &Item) {
    match (read, item) {
        (ItemRef::Turns(by, read), Item::Turns { attestors, turns }) => {
            assert_eq!((by, read.len()), (attestors, turns.len()));
            for (read, Turn { candidate, outcome, attestations, request }) in read.iter().zip(turns)
            {
                let (subject, own) = (&candidate.subject, &read.subject);
                assert_eq!((&own.to_subject(), own.id.id), (subject, subject.id()));
                assert_eq!(
                    (own.encoded, read.retried),
                    (&*codec::encode(subject), candidate.retried)
                );
                assert_eq!((read.outcome, read.attestations), (&**outcome, *attestations));
                assert_eq!(read.request().as_ref(), request.as_deref());
            }
        }
        (ItemRef::Read { entity: read, encoded, nonce: own }, Item::Read { entity, nonce }) => {
            assert_eq!((&read.to_entity(), own), (entity, nonce));
            assert_eq!(*encoded, codec::encode(&(entity, nonce)));
        }
        (ItemRef::Accept(read), Item::Receiving(Receiving::Accept(proven))) => {
            assert_eq!((&read.batch.to_batch(), read.is_valid()), (&proven.statement, true));
        }
        (ItemRef::Decoded(read), Item::Receiving(Receiving::Reacknowledge(_))) => {
            assert_eq!(codec::encode(read), codec::encode(item));
        }
        _ => panic!("{item:?} is read as another kind"),
    }
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    codec::with_written(write, <[u8]>::to_vec)
}

#[test]
fn a_stray_byte_anywhere_in_a_text_is_noticed() {
    for (length, at) in (1..40).flat_map(|length| (0..length).map(move |at| (length, at))) {
        let mut encoded = written(|out| out.put_bytes(&vec![b'a'; length]));
        assert_eq!(Cursor(&encoded).text(), Some(&*"a".repeat(length)));
        encoded[1 + at] = 0x80;
        assert_eq!(Cursor(&encoded).text(), None, "byte {at} of {length}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_commit_is_read_and_copied_as_the_codec_would(outcome in outcome(), cause: Option<String>) {
        let (encoded, arena) = (codec::encode(&outcome), &Bump::new());
        let (read, Ending::Commit(commit)) = (CommitRef::of(&encoded, arena).unwrap(), outcome.ending) else {
            unreachable!()
        };
        let Commit { record, handler, events, result, sends, effects, findings } = commit;
        assert_eq!((read.encoded_record, read.record.to_record()), (&*codec::encode(&record), record));
        assert_eq!((read.handler, read.events, read.result), (&*handler, &*events, &*result));
        assert_eq!(*read.effects_and_findings.unwrap_or_default(), (effects, findings));
        assert_eq!(read.sends.len(), sends.len());
        for (read, send) in read.sends.iter().zip(sends) {
            assert_eq!((read.encoded, read.delay), (&*codec::encode(&send), send.delay));
            let (mut copied, is_direct) = (Vec::new(), cause.is_some());
            let of_key = |key| twinrun_proto::commits::Cause { idempotency_key: key, origin: None, token: None, rerun: None };
read.put_pending("account/a", cause.as_deref().map(of_key), is_direct, &mut copied);
            let Outgoing { to, handler, body, bounce, delay: _ } = send;
            let purpose = if bounce.is_some() { Purpose::Bouncing } else { Purpose::Plain };
            let (from, cause) = (account("a"), cause.as_deref().map(Name::from));
            let pending = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct };
            assert_eq!(copied, codec::encode(&pending));
        }
    }

    #[test]
    fn nothing_is_read_that_the_codec_refuses(outcome in outcome(), at: prop::sample::Index, byte: u8) {
        let (mut encoded, arena) = (codec::encode(&outcome).to_vec(), &Bump::new());
        let at = at.index(encoded.len());
        assert!(CommitRef::of(&encoded[..at], arena).is_none());
        encoded[at] = byte;
        assert!(CommitRef::of(&encoded, arena).is_none() || codec::decode::<Outcome>(&encoded).is_ok());
    }

    #[test]
    fn an_entry_is_read_as_it_was_written(items in prop::collection::vec(item(), 0..5), at: u64) {
        let (entry, arena) = (Entry { at: Timestamp(at), items, ..Entry::default() }, Bump::new());
        let mut data = Vec::new();
        entry.encode_into(&mut data);
        let Ok(Decoded::Current(read)) = Decoded::read(1, &data, Default::default(), &arena) else {
            panic!("it is refused")
        };
        assert_eq!((read.version, read.at, read.items.len()), (entry.version, entry.at, entry.items.len()));
        read.items.iter().zip(&entry.items).for_each(|(read, item)| assert_is_read(read, item));
    }

    #[test]
    fn a_changed_entry_is_refused_exactly_if_the_codec_refuses_it(
        item in item(), at: prop::sample::Index, byte: u8, is_cut: bool,
    ) {
        let mut content = codec::encode(&(Timestamp(1), vec![item])).to_vec();
        let at = at.index(content.len());
        if is_cut { content.truncate(at) } else { content[at] = byte }
        let (uncompressed, arena) = ([&[5, 0], &content[..]].concat(), Bump::new());
        let is_read = Decoded::read(1, &uncompressed, Default::default(), &arena).is_ok();
        assert_eq!(is_read, codec::decode::<(Timestamp, Vec<Item>)>(&content).is_ok());
    }

    #[test]
    fn a_batch_is_kept_and_sealed_as_the_codec_would(batch in batch()) {
        let (read, since) = (BatchRef::from(&batch), Timestamp(batch.floor));
        let sends = read.sends().map(|it| it.map(|(id, send)| (id, send.to_pending())).unwrap());
        assert!(sends.eq(batch.sends().map(Result::unwrap)));
        let row = written(|out| read.put_unacknowledged(since, out));
        assert_eq!(BatchRef::seal_in_row(&row), batch.seal());
        assert_eq!(row, codec::encode(&Unacknowledged { batch, since, parked: None }));
    }

    #[test]
    fn a_queued_send_is_read_and_copied_as_the_codec_would(id in send_id(), send in pending(), reason: Option<String>) {
        let parked = reason.map(|reason| Parked::new(reason, Retry::OnRequest));
        let (since, arena) = (Timestamp(id.position), Bump::new());
        let row = codec::encode(&Queued { id, send: send.clone(), since, parked });
        let QueuedRef { send: read, since, parked } = QueuedRef::read(&row, &arena).unwrap();
        assert_eq!(written(|out| put_queued(id, read, since, parked.as_ref(), out)), row);
        assert_eq!((read.from, read.to, read.handler), (send.from.as_str(), send.to.as_str(), &*send.handler));
        assert_eq!((read.purpose, read.bounce, read.is_direct), (send.purpose, send.bounce.as_deref(), send.is_direct));
        let line = Line::of(read, Default::default(), &arena);
        assert_eq!(line.0.bytes, &InLineKey::Last { to: read.to, from: read.from }.raw()[..]);

        let mut subject = send.into_request(id).subject;
        assert!(SubjectRef::of(&subject, Default::default(), &arena).is_request_of(read));
        subject.seal.0 ^= 1;
        assert!(!SubjectRef::of(&subject, Default::default(), &arena).is_request_of(read));
    }

    #[test]
    fn a_conclusion_is_stored_and_sealed_as_the_codec_would(
        result: Vec<u8>, version: u64, attempts: u8, sends in prop::collection::vec(send_id(), 0..3),
    ) {
        let sends: Vec<_> = sends.iter().map(|id| (id.stream.to, id.position)).collect();
        let (request, result, crew) = (Seal(!version), &result, &rig::crew(&[1, 2, 3]));
        let ended = Committed { request, attempts, result, version, crew, sends: &sends };
        let (id, encoded) = (InvocationId([attempts; 16]), written(|out| ended.put(out)));
        let concluded = ended.to_concluded(id);
        assert_eq!(encoded, codec::encode(&concluded.conclusion));
        assert_eq!(ended.seal_concluded(id, &encoded), concluded.seal());
    }

    #[test]
    fn links_are_encoded_as_the_codec_would(pages: Vec<(u16, u64)>) {
        let page = |(shard, number)| PageId { shard: ShardId(shard), number };
        let (pages, mut encoded): (Links, _) = (pages.into_iter().map(page).collect(), Vec::new());
        put_links(&pages, &mut encoded);
        let mut read = Links::new();
        read_links(Cursor(&encoded), &mut read).unwrap();
        assert_eq!((&*codec::encode(&pages), read), (&*encoded, pages));
    }
}
