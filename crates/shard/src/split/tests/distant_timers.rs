//! The timers on the disk, while their entities move.

use super::*;
use crate::entry::DistantStep;

const MINUTE: Duration = Duration::from_secs(60);

impl Shards {
    fn with_distant_timers() -> Self {
        let mut shards = Self::new();
        shards.rigs.iter_mut().for_each(|rig| rig.version = Version::DISTANT_TIMERS);
        assert!(shards.apply(PARENT, Item::Distant(DistantStep::Begin(MINUTE))));
        shards
    }

    /// One for each half.
    fn set_distant(&mut self, key: &str, delay: Duration) {
        for entity in [PARENT, CHILD].map(entity_of) {
            assert!(self.commit(PARENT, &entity, key, vec![send(&entity, 0, Some(delay))]));
        }
    }

    fn load(&mut self, shard: ShardId) -> bool {
        self.apply(shard, Item::Distant(DistantStep::Load(None)))
    }

    /// How many timers each half has, once it has shed the other's and loaded its own.
    fn loaded(&mut self) -> [usize; 2] {
        [PARENT, CHILD].map(|shard| {
            let reports = [1, 2].map(|node| self.shed_report(shard, node));
            assert!(self.load(shard) && self.shed(shard, reports));
            assert!(self.rows(shard).iter().all(|row| row.table != Table::Ordered));
            self.timers(shard)
        })
    }
}

#[test]
fn each_timer_is_loaded_by_one_half_whenever_the_parent_has_loaded() {
    for loads_at in 0..5 {
        let (mut shards, mut stage) = (Shards::with_distant_timers(), 0..);
        let mut maybe_load =
            |it: &mut Shards| assert!(stage.next() != Some(loads_at) || it.load(PARENT));
        shards.set_distant("before", 3 * MINUTE);
        maybe_load(&mut shards);
        let fork = shards.fork();
        maybe_load(&mut shards);
        shards.set_distant("meanwhile", MINUTE);
        assert!(shards.report(&[Some(fork); 2]) && shards.step(Step::Reroute));
        maybe_load(&mut shards);
        shards.deliver_but(None);
        assert!(!shards.load(CHILD), "it has no slots yet");
        assert!(shards.apply(PARENT, Item::Sending(Sending::Probe(OTHER))));
        assert!(shards.step(Step::Release));
        maybe_load(&mut shards);
        shards.deliver_but(None);
        assert_eq!(shards.loaded(), [2, 2], "{loads_at}");
    }
}

#[test]
fn a_timer_that_is_only_in_the_fork_is_loaded_by_the_child() {
    let mut shards = Shards::with_distant_timers();
    shards.set_distant("before", MINUTE);
    shards.begin();
    shards.finish();
    assert_eq!(shards.loaded(), [1, 1]);
}

#[test]
fn a_cancellation_that_has_not_been_swept_moves_with_its_timer() {
    let (mut shards, moves) = (Shards::with_distant_timers(), entity_of(CHILD));
    shards.set_distant("set", MINUTE);
    shards.begin();
    let id = TimerId::new(request(&moves, "set").subject.seal, 0);
    assert!(shards.commit(PARENT, &moves, "cancel", vec![id.cancellation(moves.clone())]));
    shards.finish();
    for shard in [PARENT, CHILD] {
        let sweep = DistantStep::Sweep { timers: vec![(moves.clone(), id)], next: Vec::new() };
        assert!(shards.apply(shard, Item::Distant(sweep)));
    }
    assert_eq!(shards.loaded(), [1, 0]);
}

#[test]
fn a_child_that_is_filled_by_a_copy_loads_its_timers() {
    let mut shards = Shards::with_distant_timers();
    shards.set_distant("before", MINUTE);
    shards.begin_copy();
    assert!(shards.list(|_| false));
    shards.finish();
    assert!(shards.load(PARENT) && shards.load(CHILD));
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [1, 1]);
}

/// The parent has loaded it in changes that the child never gets.
#[test]
fn a_salvaged_child_does_not_keep_a_timer_twice() {
    let mut shards = Shards::with_distant_timers();
    shards.set_distant("loaded", MINUTE);
    shards.begin();
    let routes = shards.rig(PARENT).state.tables.layout().unwrap().routes.clone();
    shards.deliver_but(None);
    let stale = shards.rig(CHILD).store.rows();
    assert!(shards.load(PARENT));
    shards.set_distant("distant", 2 * MINUTE);
    shards.deliver_but(None);
    let (mut head, mut rows) = (*shards.rig(CHILD).state.head(), shards.rig(CHILD).store.rows());
    let stale = Vec::from_iter(stale.into_iter().filter(|row| row.table == Table::Ordered));
    head.sum.add_rows(&stale);
    rows.extend(stale);
    *shards.rig(CHILD) = Rig::holding(CHILD, SHAPE, head, &rows);
    shards.rig(CHILD).version = Version::DISTANT_TIMERS;

    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
    shards.end_salvage();
    assert_eq!(shards.loaded(), [2, 2]);
}
