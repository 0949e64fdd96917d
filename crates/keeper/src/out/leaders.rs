//! Who leads each shard of the cluster, as far as a lane has heard.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::client::Leadership;
use twinrun_proto::{NodeId, ShardId};

/// One leadership is news at most this often. The second time makes up for a denial that came late.
const MOST_REPORTS: usize = 2;
/// Enough for every process of a shard's keepers to name another leader, that often.
const REPORTS_KEPT: usize = 16;

#[derive(Default)]
pub struct Leaders {
    latest: BTreeMap<ShardId, Leadership>,
    /// What the supposed leaders have themselves denied, since a leader last spoke for itself.
    denied: BTreeMap<ShardId, Vec<Leadership>>,
    /// The last ones that were news, oldest first.
    reported: BTreeMap<ShardId, VecDeque<Leadership>>,
}

impl Leaders {
    pub fn of(&self, shard: ShardId) -> Option<Leadership> {
        self.latest.get(&shard).copied()
    }

    pub fn all(&self) -> impl Iterator<Item = Leadership> {
        self.latest.values().copied()
    }

    /// Takes a keeper's word for who leads, and returns whether that is news.
    ///
    /// A supposed leader that itself names another is forgotten. Its term may have come from a damaged
    /// message, and then no true one would be news. Nor does hearsay bring it back: all that waits for
    /// a shard is sent again on news, so former leaders that name each other would raise a storm.
    /// So would a leader whose clone keeps denying it. Each is then believed in turn, but not as news.
    pub fn hear(&mut self, from: NodeId, named: Leadership) -> bool {
        let shard = named.shard;
        if named.leader == from {
            self.denied.remove(&shard);
        } else {
            if let Some(supposed) = self.of(shard).filter(|it| it.leader == from) {
                self.latest.remove(&shard);
                self.denied.entry(shard).or_default().push(supposed);
            }
            if self.denied.get(&shard).is_some_and(|denied| denied.contains(&named)) {
                return false;
            }
        }
        if self.of(shard).is_some_and(|known| known.term >= named.term) {
            return false;
        }
        self.latest.insert(shard, named);
        let reported = self.reported.entry(shard).or_default();
        let is_news = reported.iter().filter(|it| **it == named).count() < MOST_REPORTS;
        if is_news {
            reported.push_back(named);
            reported.drain(..reported.len().saturating_sub(REPORTS_KEPT));
        }
        is_news
    }
}

#[test]
fn former_leaders_that_name_each_other_are_news_only_once() {
    let mut leaders = Leaders::default();
    for (from, (leader, term), is_news) in [
        (2, (2, 5), true),
        (3, (1, 4), false),
        (2, (1, 4), true),
        (1, (2, 5), false),
        (1, (3, 3), true),
        (3, (2, 5), false),
        (3, (1, 4), false),
        (2, (2, 5), true),
        (3, (1, 6), true),
    ] {
        let named = Leadership { shard: ShardId(0), term, leader: NodeId(leader) };
        assert_eq!(leaders.hear(NodeId(from), named), is_news, "{from} names {named:?}");
    }
}

#[test]
fn a_leader_and_its_clone_that_contradict_each_other_soon_stop_being_news() {
    let mut leaders = Leaders::default();
    let mut hear = |leader, term| {
        let named = Leadership { shard: ShardId(0), term, leader: NodeId(leader) };
        let is_news = leaders.hear(NodeId(1), named);
        assert_eq!(leaders.of(named.shard), Some(named));
        is_news
    };
    for is_news in [true, true, false, false, false, false, false, false] {
        assert_eq!([hear(1, 4), hear(2, 3)], [is_news; 2]);
    }
    assert!(hear(3, 5));
}

#[test]
fn a_former_leader_is_forgotten_although_the_one_that_it_names_was_denied() {
    let mut leaders = Leaders::default();
    let [former, current] = [(2, 2), (1, 3)].map(|(leader, term)| Leadership {
        shard: ShardId(0),
        term,
        leader: NodeId(leader),
    });
    leaders.hear(current.leader, current);
    // The leader's clone says this.
    leaders.hear(current.leader, former);
    assert_eq!(leaders.of(ShardId(0)), Some(former));
    leaders.hear(former.leader, current);
    assert_eq!(leaders.of(ShardId(0)), None);
}
