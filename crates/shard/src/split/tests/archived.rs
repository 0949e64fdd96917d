//! A child that is filled by a copy, after its parent has moved history to the archive.

use twinrun_proto::TimelineId;
use twinrun_proto::commits::{Relocation, Span};
use twinrun_proto::retention::Retention;
use twinrun_proto::time::WitnessedTime;

use super::*;
use crate::entry::HistoryStep;
use crate::rows::PageId;

impl Shards {
    fn with_spans() -> Self {
        let mut shards = Self::new();
        shards.rigs.iter_mut().for_each(|rig| rig.version = Version::HISTORY_SPANS);
        for nth in 1..=5 {
            assert!(shards.commit(PARENT, &entity_of(CHILD), &nth.to_string(), vec![]));
            shards.tend(PARENT, nth);
        }
        shards.archive(PARENT, 1);
        shards
    }

    fn tend(&mut self, shard: ShardId, day: u32) {
        let now = twinrun_proto::Timestamp::default() + day * Duration::from_secs(24 * 3600);
        let retention = Retention { archive: true, ..Retention::default() };
        let step = HistoryStep::Tend { retention, time: WitnessedTime::agreed(now) };
        assert!(self.apply(shard, Item::History(step)));
    }

    fn archive(&mut self, shard: ShardId, count: usize) {
        let local = self.spans(shard).into_iter().filter(|span| span.archived_by.is_none());
        for span in local.take(count) {
            let relocation = Relocation::Archived { span, timeline: TimelineId(1) };
            assert!(self.apply(
                shard,
                Item::History(HistoryStep::Relocate(Sealed::new(relocation).into()))
            ));
        }
    }

    fn spans(&mut self, shard: ShardId) -> Vec<Span> {
        self.rig(shard).state.tables.spans(PageId { shard: PARENT, number: 0 }, 9).unwrap()
    }

    /// The child has the four spans that its parent has archived, and can archive the last by itself.
    fn check_childs_spans(&mut self) {
        assert!(self.owns(CHILD, &entity_of(CHILD)));
        (6..8).for_each(|day| self.tend(CHILD, day));
        let (parents, childs) = (self.spans(PARENT), self.spans(CHILD));
        assert_eq!(parents.iter().filter(|span| span.archived_by.is_some()).count(), 4);
        assert_eq!(childs, parents);
        self.archive(CHILD, 1);
        let (rows, mut sum) = (self.rows(CHILD), Sum::default());
        assert!(rows.iter().all(|row| row.table != Table::History));
        sum.add_rows(&rows);
        assert_eq!(sum, self.rig(CHILD).state.head().sum);
    }
}

#[test]
fn a_salvaged_child_gets_the_spans_that_its_parent_archived_after_the_split() {
    for keeps_its_fork in [true, false] {
        let mut shards = Shards::with_spans();
        shards.begin();
        let (head, rows) = (*shards.rig(CHILD).state.head(), shards.rig(CHILD).store.rows());
        shards.finish();
        shards.archive(PARENT, 3);
        *shards.rig(CHILD) = match keeps_its_fork {
            true => Rig::holding(CHILD, SHAPE, head, &rows),
            false => Rig::of(CHILD, SHAPE),
        };
        shards.rig(CHILD).version = Version::HISTORY_SPANS;
        shards.apply(CHILD, Item::Sending(Sending::Epoch(Epoch(8))));

        let routes = shards.rig(PARENT).state.tables.layout().unwrap().routes.clone();
        assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
        shards.end_salvage();
        shards.check_childs_spans();
    }
}

#[test]
fn a_spare_gets_the_spans_that_its_parent_has_archived() {
    let mut shards = Shards::with_spans();
    shards.archive(PARENT, 3);
    shards.begin_copy();
    assert!(shards.list(|_| false));
    shards.finish();
    shards.check_childs_spans();
}
