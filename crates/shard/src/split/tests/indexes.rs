//! An index's entries and its coverage, while their entities move.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::index::entries::put_derived;
use twinrun_proto::index::lookup::{IndexLookup, ShardEntries};
use twinrun_proto::index::{Index, split_entity, values};
use twinrun_proto::outcome::{Execution, Outcome, OutcomeExtra};
use twinrun_proto::request::Record;
use twinrun_proto::{Seal, codec};

use super::*;
use crate::Answer;
use crate::entry::{IndexCheck, IndexQuestion, IndexStep, Turn};
use crate::rig::{attestors, candidate};

const INDEX: Index = Index::new("by_note", &["note"]);

impl Shards {
    /// Commits at the parent, to the entity that this shard has after the split.
    fn file(&mut self, heir: ShardId, note: &str) {
        let (entity, mut value, mut entries) = (entity_of(heir), Vec::new(), Vec::new());
        values::put_text(note, &mut value);
        put_derived(&INDEX, &[value], &mut entries);
        let (rig, subject, by) = (self.rig(PARENT), request(&entity, note).subject, attestors());
        let mut outcome = Outcome::new(Ending::Commit(rig.commit(&entity)), Seal(0));
        outcome.extras.set(OutcomeExtra::IndexEntries(entries.into()));
        let (outcome, input) =
            (codec::encode(&outcome), Record::seal_of(rig.record(&entity).as_ref()));
        let attestations =
            Execution::new(by.attempt, by.build, &subject, input, &outcome).attested_by(&by.crew);
        let turn = Turn { candidate: candidate(&subject), outcome, attestations, request: None };
        assert!(self.apply(PARENT, Item::Turns { attestors: by, turns: vec![turn] }));
    }

    fn check(&mut self, shard: ShardId) {
        let id = INDEX.to_definition().id("account");
        let check = IndexCheck { kind: "account".into(), id, first: "".into(), last: None };
        assert!(self.apply(shard, Item::Index(IndexStep::Check(check.into()))));
    }

    /// It goes by the coverage alone.
    fn look_up(&mut self, shard: ShardId) -> (ShardEntries, Seal) {
        let (rig, ask) =
            (self.rig(shard), IndexLookup::new("account", INDEX.name).to_ask().unwrap());
        let (id, owned) =
            (Some(INDEX.to_definition().id("account")), rig.state.tables.layout().unwrap().owned);
        let question =
            IndexQuestion { ask, nonce: Seal(0), id, through: None, few_names_from: None, owned };
        let applied = rig.propose(vec![Item::Index(IndexStep::Lookup(question.into()))]);
        let [AnyStatement::Answer(Answer::Listed(listed))] = &applied.statements[..] else {
            unreachable!()
        };
        let Ok(AdminAnswer::Index(entries)) = codec::decode(&listed.answer) else { unreachable!() };
        (*entries, applied.digest())
    }

    /// The notes of its entries, and whether those are all.
    fn notes(&mut self, shard: ShardId) -> (String, bool) {
        let ShardEntries { places, is_complete, .. } = self.look_up(shard).0;
        let notes =
            places.iter().flat_map(|it| values::to_json(split_entity(it).unwrap().0).unwrap());
        (notes.collect::<String>().replace('"', ""), is_complete)
    }
}

#[test]
fn each_half_has_its_own_entries_and_stays_complete() {
    for begin in [Shards::begin, Shards::begin_copy] {
        let mut shards = Shards::new();
        [PARENT, CHILD].into_iter().for_each(|heir| shards.file(heir, "before"));
        shards.check(PARENT);
        begin(&mut shards);
        shards.file(CHILD, "meanwhile");
        assert!(!shards.phase().is_copying() || shards.list(|_| false));
        shards.finish();
        let expected = ["before", "meanwhile"].map(|it| (it.to_owned(), true));
        assert_eq!([PARENT, CHILD].map(|it| shards.notes(it)), expected);
    }
}

#[test]
fn a_check_by_a_parent_that_has_released_its_slots_does_not_complete_the_child() {
    let mut shards = Shards::new();
    shards.file(PARENT, "filed");
    assert!(shards.commit(PARENT, &entity_of(CHILD), "unfiled", Vec::new()));
    shards.begin();
    shards.deliver_but(None);
    assert!(
        shards.apply(PARENT, Item::Sending(Sending::Probe(OTHER))) && shards.step(Step::Release)
    );
    shards.check(PARENT);
    shards.deliver_but(None);
    let expected = [("filed".into(), true), (String::new(), false)];
    assert_eq!([PARENT, CHILD].map(|it| shards.notes(it)), expected);
}

#[test]
fn a_replica_that_lacks_an_entry_gives_another_verdict() {
    let verdict = |lacks: bool| {
        let mut shards = Shards::new();
        shards.file(PARENT, "filed");
        for row in shards.rows(PARENT).iter().filter(|it| lacks && it.table == Table::Ordered) {
            shards.rig(PARENT).state.tables.store.put(row.table, &row.key, None);
        }
        shards.look_up(PARENT).1
    };
    assert!(verdict(false) == verdict(false) && verdict(false) != verdict(true));
}
