//! What reaches the store, and when: agreements, replaced entries, and the migration.

use twinrun_proto::disk::{LogId, Row, Store, Table};
use twinrun_proto::fault::Faults;
use twinrun_proto::outcome::Ending;
use twinrun_proto::proof::{Agreement, Place, Proof};
use twinrun_proto::{NodeId, Seal, codec};
use twinrun_released as released;

use crate::entry::Item;
use crate::rig::{Rig, SHAPE, SHARD, account, request};
use crate::rows::OutboundKey;
use crate::{Head, ShardState, Sum};

fn deposit(rig: &mut Rig, key: &str) -> Vec<Item> {
    let commit = Ending::Commit(rig.commit(&account("ann")));
    vec![rig.turn(&request(&account("ann"), key).subject, commit)]
}

#[test]
fn only_what_two_other_replicas_agree_on_is_stored() {
    let mut rig = Rig::new();
    let items = deposit(&mut rig, "one");
    let (ours, place) = (rig.propose(items).digest(), Place { shard: SHARD, term: 1, index: 1 });
    for (digest, keepers, is_stored) in [
        (ours, [1, 1], Some(false)),
        (Seal(1), [1, 1], Some(false)),
        (Seal(1), [1, 2], None),
        (ours, [1, 2], Some(true)),
    ] {
        assert!(rig.store.rows().is_empty());
        let proof = Proof::of(place, keepers.map(NodeId), digest);
        let agreed = rig.state.agree(Agreement { digest, proof });
        assert_eq!(agreed.ok().map(|applied| applied.is_some()), is_stored);
    }
    assert!(!rig.store.rows().is_empty());
}

#[test]
fn a_replaced_entry_leaves_no_trace() {
    let [plain, detoured] = [0, 3].map(|replaced| {
        let mut rig = Rig::new();
        let items = deposit(&mut rig, "kept");
        rig.propose(items);
        for n in 0..replaced {
            let items = deposit(&mut rig, &format!("key-{n}"));
            rig.propose(items);
        }
        rig.state.roll_back(1);
        let items = deposit(&mut rig, "key-0");
        (rig.apply(items).digest(), rig.store.rows())
    });
    assert_eq!(plain, detoured);
}

/// A known issue, which the manual lists. Keys and commits are promised to be kept for ever, so a cure
/// must move them off the keepers, or let an operator choose how long they are kept.
#[test]
#[should_panic(expected = "the store still grows")]
fn the_store_of_one_account_stops_growing() {
    let mut rig = Rig::new();
    let [first, second] = [1, 2].map(|year| {
        for day in 0..365 {
            rig.now = rig.now + std::time::Duration::from_secs(86_400);
            let items = deposit(&mut rig, &format!("{year}-{day}"));
            assert_eq!(rig.apply(items).voided, 0);
        }
        rig.store.rows().iter().map(|row| row.key.len() + row.value.len()).sum::<usize>()
    });
    assert!(second < first * 3 / 2, "the store still grows: {first} bytes, then {second}");
}

/// A checkpoint of release 0.1 at entry 5, whose next send to itself has position 7.
fn released_rig() -> Rig {
    use released::proof::{Place, Proof, Verdict};
    use released::rows::{Key, NextPositionKey};

    let (mut rig, mut sum) = (Rig::new(), Sum::default());
    let (key, value) = (NextPositionKey(SHARD).raw().to_vec().into(), codec::encode(&7u64));
    let row = Row { table: Table::Metadata, key, value };
    rig.store.put(row.table, &row.key, Some(&row.value));
    sum.add_rows(&[row]);
    let (chain, place) = (Seal(9), Place { shard: SHARD, term: 1, index: 5 });
    let verdicts = [1, 2].map(|keeper| Verdict::new(NodeId(keeper), place, chain.then(sum.seal())));
    let head = released::Head { chain, sum: sum.0, proof: Some(Proof { place, verdicts }) };
    let stored = codec::encode(&(released::FORMAT, head));
    let head = Head::decode(SHARD, &stored).unwrap();
    assert_eq!((head.is_released(), head.encode()), (true, stored));
    rig.state = ShardState::new(SHARD, SHAPE, Box::new(rig.store.clone()), head, Faults::new(0));
    rig
}

/// The release began each term with an empty entry.
fn apply_released(rig: &mut Rig) -> bool {
    let id = LogId { term: 1, index: rig.state.applied() + 1 };
    rig.state.apply((id, Seal(id.index)), &[], false).is_ok()
}

#[test]
fn a_conversion_that_is_replaced_is_undone_and_made_again() {
    let [plain, detoured] = [false, true].map(|is_replaced| {
        let mut rig = released_rig();
        let before = rig.store.rows();
        if is_replaced {
            rig.propose(Vec::new());
            rig.state.roll_back(5);
        }
        assert!(apply_released(&mut rig));
        assert_eq!(rig.store.rows(), before);
        let digest = rig.apply(Vec::new()).digest();
        assert_eq!(rig.state.tables.get(&OutboundKey(SHARD)).unwrap().unwrap().next, 7);
        assert!(!rig.state.head().is_released() && !rig.store.rows().contains(&before[0]));
        assert!(!apply_released(&mut rig));
        (digest, rig.store.rows())
    });
    assert_eq!(plain, detoured);
}
