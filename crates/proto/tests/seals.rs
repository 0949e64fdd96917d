//! Whatever is encoded comes back the same, and whatever is sealed shows any change.

use std::fmt::Debug;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::effect::{ClaimReport, EffectKey, Fate, Token};
use twinrun_proto::outcome::{AttemptId, Execution, Member};
use twinrun_proto::proof::{Place, Proof, Proven, Reading, Statement};
use twinrun_proto::request::{Origin, Record, Request};
use twinrun_proto::tape::{Event, Observed};
use twinrun_proto::*;

/// Flips one bit of the encoding. The result must fail to decode, be equal, or fail `is_sound`.
fn shows_any_flip<T: Serialize + DeserializeOwned + PartialEq + Debug>(
    value: &T,
    is_sound: impl Fn(&T) -> bool,
) {
    let bytes = codec::encode(value);
    assert_eq!(codec::decode::<T>(&bytes).as_ref(), Ok(value));
    assert!(is_sound(value));
    for bit in 0..8 * bytes.len() {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        if let Ok(changed) = codec::decode::<T>(&flipped) {
            assert!(changed == *value || !is_sound(&changed), "{value:?} passes as {changed:?}");
        }
    }
    assert!((0..bytes.len()).all(|cut| codec::decode::<T>(&bytes[..cut]).is_err()));
}

fn entities() -> impl Strategy<Value = Entity> {
    ("[a-z]{1,8}", "\\PC{1,12}").prop_map(|(kind, key)| Entity::new(&kind, &key).unwrap())
}

fn bodies() -> impl Strategy<Value = Bytes> {
    prop::collection::vec(any::<u8>(), 0..24).prop_map(Bytes::from)
}

fn request(entity: Entity, key: &str, body: Bytes) -> Request {
    Request::new(entity, Origin::Client { key: key.into() }, "deposit".into(), body)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_request_is_sealed_except_for_its_trace(
        entity in entities(), key in "\\PC{1,12}", body in bodies(),
    ) {
        let sealed = request(entity, &key, body);
        shows_any_flip(&sealed, Request::is_intact);
        let traced = Request { trace: Some("00".into()), ..sealed };
        prop_assert!(traced.is_intact());
    }

    #[test]
    fn a_record_is_sealed_to_its_entity(
        entity in entities(), other in entities(), version: u64, schema: u32, at: u64,
        value in bodies(),
    ) {
        let record = Record::new(&entity, version, schema, Timestamp(at), value);
        shows_any_flip(&record, |record| record.is_intact(&entity));
        prop_assert_eq!(record.is_intact(&other), other == entity);
    }

    #[test]
    fn events_and_accounts_are_sealed(call: u32, word: u64, answer in bodies()) {
        let event = Event::new(call, Seal(word), Timestamp(word), Observed::Answer(answer.clone()));
        shows_any_flip(&event, Event::is_intact);
        let (worker, incarnation, shard) = (NodeId(call), Incarnation(word), ShardId(3));
        let token = Token { worker, incarnation, shard, term: word >> 40, number: word };
        let key = EffectKey::new(shard, InvocationId([7; 16]), call as u16);
        shows_any_flip(&ClaimReport::new(token, key, Fate::Answered(answer)), ClaimReport::is_intact);
        prop_assert_eq!(key.to_string().parse::<EffectKey>().unwrap(), key);
    }

    #[test]
    fn a_proof_covers_its_statement_and_needs_two_keepers(
        entity in entities(), nonce: u64, term: u64, index: u64, value in bodies(),
    ) {
        let record = Some(Record::new(&entity, 1, 1, Timestamp(term), value));
        let statement = Reading { entity, nonce: Seal(nonce), record };
        let place = Place { shard: ShardId(2), term, index };
        let by = |keepers: [u32; 2]| {
            Proven { statement: statement.clone(), proof: Proof::of(place, keepers.map(NodeId), statement.seal()) }
        };
        shows_any_flip(&by([1, 2]), |proven| proven.is_valid(place.shard));
        prop_assert!(!by([1, 1]).is_valid(place.shard));
        prop_assert!(!by([1, 2]).is_valid(ShardId(3)));
    }

    #[test]
    fn an_attestation_is_bound_to_its_copy_attempt_input_and_outcome(
        entity in entities(), outcome in bodies(), changed: Index,
    ) {
        let attest = |[number, build, input, node, machine, last]: [u32; 6]| {
            let attempt = AttemptId { shard: ShardId(0), term: 1, number: number.into() };
            let subject = request(entity.clone(), "key", Bytes::new()).subject;
            let outcome = [&outcome[..], &[last as u8]].concat();
            Execution::new(attempt, BuildId(build.into()), &subject, Seal(input.into()), &outcome)
                .attestation(Member { node: NodeId(node), machine: MachineId(machine) })
        };
        let mut other = [1; 6];
        other[changed.index(6)] = 2;
        prop_assert_ne!(attest([1; 6]), attest(other));
    }

    #[test]
    fn moving_text_between_entity_and_key_gives_another_id(text in "[a-z]{3,9}") {
        let id = |at| InvocationId::of(&Entity::new("t", &text[..at]).unwrap(), &text[at..]);
        prop_assert_ne!(id(1), id(2));
    }
}
