//! Counts what a follower spends on a commit, from the entry's bytes to the real store.
//!
//! ```sh
//! CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER='valgrind --tool=callgrind --toggle-collect=*cost::follow*' \
//!     cargo test --release -p twinrun-shard --lib cost -- --ignored --nocapture
//! ```

use std::collections::HashMap;

use twinrun_proto::disk::{Disk, LogId};
use twinrun_proto::fault::Faults;
use twinrun_proto::outcome::{Commit, Ending, Outgoing};
use twinrun_proto::proof::{Agreement, Place, Proof, Proven, Statement};
use twinrun_proto::request::{Record, Subject};
use twinrun_proto::{Entity, NodeId, Seal, Timestamp};
use twinrun_storage::Storage;

use crate::entry::{Entry, Item, Turn};
use crate::rig::{self, SHAPE, SHARD};
use crate::sends::{Receiving, Sending};
use crate::{AnyStatement, Applied, Head, ShardState};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ENTRIES: u64 = 2500;
/// An entry has this many debits, and the credits of the entry before.
const TRANSFERS: u64 = 10;
const ACCOUNTS: u64 = 5000;
const ACKNOWLEDGE_EVERY: u64 = 50;

#[test]
#[ignore = "it is a measurement"]
fn transfers() {
    let dir = tempfile::tempdir().unwrap();
    let storage = Storage::open(dir.path(), Default::default()).unwrap();
    let state = || {
        let store = storage.lane(|| {}).stage(SHARD);
        ShardState::new(SHARD, SHAPE, store, Head::default(), Faults::new(0))
    };
    let log = lead(&mut state());
    follow(&mut state(), &log);
    let commits = (2 * ENTRIES - 1) * TRANSFERS;
    let bytes = log.iter().map(|(data, _)| data.len() as u64).sum::<u64>();
    println!("{commits} commits, with {} bytes of log each", bytes / commits);
}

#[inline(never)]
fn follow(state: &mut ShardState, log: &[(Vec<u8>, Agreement)]) {
    for (data, agreement) in log {
        assert_eq!(apply(state, data, false).voided, 0);
        state.agree(*agreement).unwrap().unwrap();
    }
}

fn apply<'a>(state: &'a mut ShardState, data: &[u8], is_leader: bool) -> &'a Applied {
    let id = LogId { term: 1, index: state.applied() + 1 };
    state.apply((id, Seal::of_bytes(data)), data, is_leader).unwrap()
}

fn lead(state: &mut ShardState) -> Vec<(Vec<u8>, Agreement)> {
    let (mut ledger, mut log, mut items) = (Ledger::default(), Vec::new(), Vec::new());
    let mut credits = Vec::new();
    for index in 1..=ENTRIES {
        let mut turns: Vec<_> = credits.drain(..).map(|it| ledger.turn(&it, None)).collect();
        for n in index * TRANSFERS..(index + 1) * TRANSFERS {
            let account =
                |salt| rig::account(&format!("acct-{}", Seal::of(&(n, salt)).0 % ACCOUNTS));
            let subject = rig::request(&account(0), &format!("{:?}", Seal::of(&n))).subject;
            turns.push(ledger.turn(&subject, Some(account(1))));
        }
        items.push(Item::Turns { witnesses: rig::witnesses(), turns });
        let mut data = Vec::new();
        Entry { items: std::mem::take(&mut items), ..Entry::default() }.encode_into(&mut data);
        let prove =
            |seal| Proof::of(Place { shard: SHARD, term: 1, index }, [1, 2].map(NodeId), seal);
        let digest = apply(state, &data, true).digest();
        let agreement = Agreement { digest, proof: prove(digest) };
        log.push((data, agreement));
        for statement in state.agree(agreement).unwrap().unwrap().statements {
            match statement {
                AnyStatement::Batch(statement) => {
                    let sends = statement.sends().map(Result::unwrap);
                    credits.extend(sends.map(|(id, send)| send.into_request(id).subject));
                    let proof = prove(statement.seal());
                    items.push(Item::Receiving(Receiving::Accept(Proven { statement, proof })));
                }
                AnyStatement::Receipt(statement) if index % ACKNOWLEDGE_EVERY == 0 => {
                    let (through, proof) = (statement.taken, prove(statement.seal()));
                    let receipt = Proven { statement, proof };
                    items.push(Item::Sending(Sending::Acknowledge { receipt, through }));
                }
                _ => {}
            }
        }
    }
    log
}

/// Stands in for the crews of the example ledger.
#[derive(Default)]
struct Ledger(HashMap<Entity, Record>);

impl Ledger {
    fn turn(&mut self, subject: &Subject, payee: Option<Entity>) -> Turn {
        let (entity, at) = (&subject.entity, Timestamp(1_800_000_000_000_000));
        let version = self.0.get(entity).map_or(1, |record| record.version + 1);
        let balance = format!(r#"{{"balance":{}}}"#, 1_000_000 + version);
        let credit = |to| {
            let (handler, body) = ("credit".into(), r#"{"amount":250}"#.into());
            Outgoing { to, handler, body, delay: None, bounce: Some("refund".into()) }
        };
        let commit = Commit {
            record: Record::new(entity, version, 1, at, balance.clone().into()),
            handler: if payee.is_some() { "transfer" } else { "credit" }.into(),
            events: format!(r#"[{{"amount":250,{}]"#, &balance[1..]).into(),
            result: balance.into(),
            sends: payee.into_iter().map(credit).collect(),
            ..rig::commit(entity, version, at)
        };
        let input = Record::seal_of(self.0.insert(entity.clone(), commit.record.clone()).as_ref());
        rig::turn(subject, input, Ending::Commit(commit))
    }
}
