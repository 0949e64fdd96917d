//! Keeps a forced recovery from going by a view that is from before a shard moved.
//!
//! While the directory is down, nothing corrects the view of a keeper that missed a move, and keepers
//! on empty disks may take that view. They would then recover without the shard's new holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::view::{Role, View};
use twinrun_proto::{NodeId, ShardId};

use super::{Admin, Recovering};
use crate::Error;
use crate::survey::{Survey, Witness};

impl Admin {
    /// Gives `Conflict` if a keeper that answers has got one of the shards in a move that is unknown to a
    /// keeper that would get the order, or if it is missing from `own`, by which keepers are asked.
    pub(super) async fn check_views_of(
        &self,
        own: &View,
        replicas: &[Recovering],
    ) -> Result<(), Error> {
        let witnesses = self.witnesses(own).await;
        let views = witnesses.iter().filter_map(|it| Some((it.keeper, &**it.view()?))).collect();
        let Staleness { left_out, behind } = Staleness::of(own, &views, replicas);
        let Some(newer) = witnesses.iter().find(|it| left_out.contains(&it.keeper)) else {
            return Ok(());
        };
        let names = |keepers: &BTreeSet<NodeId>| {
            let names: BTreeSet<_> = keepers.iter().map(|it| views[it].name_of(*it)).collect();
            Vec::from_iter(names).join(", ")
        };
        let (left_out, seed) = (names(&left_out), &newer.address);
        Err(Error::Conflict(if behind.is_empty() {
            format!(
                "nothing was done: shards have moved to {left_out}, which this command's view \
                 lacks, so the better log could be dropped. Recover again with only `--seed {seed}`"
            )
        } else {
            format!(
                "nothing was done: shards have moved to {left_out}, and these keepers have a view \
                 from before that, so the better log could be dropped: {}. Stop them all. Start \
                 those that had lost their disks on new, empty ones, with `--seed {seed}`. Once \
                 they are listed as recovering, start the others on the disks that they have. Then \
                 recover with only that seed, and `--keeper` for each keeper that shards moved to",
                names(&behind)
            )
        }))
    }

    /// The keepers of this cluster that answer at a seed, or at an address in `own` or in the view of
    /// another that answers.
    async fn witnesses(&self, own: &View) -> Vec<Witness> {
        let addresses_in = |view: &View| -> Vec<String> {
            view.with_role(Role::Keeper).map(|(_, node)| node.address.to_string()).collect()
        };
        let mut unasked = [self.client.seeds(), &addresses_in(own)].concat();
        let (mut asked, mut witnesses) = (BTreeSet::new(), Vec::new());
        loop {
            unasked.retain(|address| asked.insert(address.clone()));
            if unasked.is_empty() {
                return witnesses;
            }
            let survey = Survey::take(self.client.dialer(), &unasked, Duration::ZERO, |_| false);
            for witness in survey.await.witnesses {
                let Some(view) = witness.view().filter(|it| it.is_of_the_cluster_of(own)) else {
                    continue;
                };
                unasked.extend(addresses_in(view));
                witnesses.push(witness);
            }
        }
    }
}

#[derive(Debug, Default, PartialEq)]
struct Staleness {
    /// The keepers that a recovery would overlook.
    left_out: BTreeSet<NodeId>,
    /// The keepers whose views leave one of those out, if any of them would get an order.
    behind: BTreeSet<NodeId>,
}

impl Staleness {
    fn of(own: &View, views: &BTreeMap<NodeId, &View>, replicas: &[Recovering]) -> Self {
        let mut found = Self::default();
        for replica in replicas {
            let ordered = NodeId::of(&replica.keeper);
            for (&holder, theirs) in views {
                let misses = |view: &View| misses_move(view, theirs, replica.shard, holder);
                let is_behind = views.get(&ordered).is_some_and(|view| misses(view));
                if is_behind {
                    // Any of these could give its view to an empty keeper again.
                    let stale = views.iter().filter(|(_, view)| misses(view));
                    found.behind.extend(stale.map(|(keeper, _)| keeper));
                }
                if is_behind || misses(own) && !own.nodes.contains_key(&holder) {
                    found.left_out.insert(holder);
                }
            }
        }
        // A holder that has itself missed a later move must not give the empty keepers its view.
        if !found.left_out.is_subset(&found.behind) {
            found.left_out = &found.left_out - &found.behind;
        }
        found
    }
}

/// Whether `theirs` has moved the shard to `holder` since `view`. A view that the directory has not
/// proven comes without its version, so only the placements' epochs show which is the later.
fn misses_move(view: &View, theirs: &View, shard: ShardId, holder: NodeId) -> bool {
    view.placement.get(&shard).zip(theirs.placement.get(&shard)).is_some_and(|(old, new)| {
        new.epoch > old.epoch && new.is_held_by(holder) && !old.is_held_by(holder)
    })
}

#[cfg(test)]
mod tests {
    use twinrun_proto::view::{Node, Shape};

    use super::*;

    #[test]
    fn only_a_view_that_would_overlook_a_new_holder_stops_a_recovery() {
        let view_of = |keepers: [&str; 3]| {
            let keepers = keepers.map(|name| Node::named(name, Role::Keeper));
            View::founding(Shape { copies: 3, shards: 2 }, keepers.into())
        };
        // Shard 0 has moved from c to d, which joined for that.
        let (old, mut new) = (view_of(["a", "b", "c"]), view_of(["a", "b", "d"]));
        new.placement.get_mut(&ShardId(0)).unwrap().epoch += 1;
        new.placement.insert(ShardId(1), old.placement[&ShardId(1)].clone());
        let views = [("a", &old), ("b", &new), ("c", &old), ("d", &new)];
        let views = views.map(|(keeper, view)| (NodeId::of(keeper), view)).into();
        let ids = |names: &str| names.split_whitespace().map(NodeId::of).collect();
        for (own, keeper, shard, left_out, behind) in [
            (&old, "a", 0, "d", "a c"),
            (&new, "a", 0, "d", "a c"),
            (&old, "b", 0, "d", ""),
            (&new, "b", 0, "", ""),
            (&old, "a", 1, "", ""),
        ] {
            let (shard, waits_for, heard) = (ShardId(shard), String::new(), Default::default());
            let replica = Recovering { keeper: keeper.into(), shard, waits_for, heard };
            let expected = Staleness { left_out: ids(left_out), behind: ids(behind) };
            assert_eq!(Staleness::of(own, &views, &[replica]), expected, "{keeper} in {shard}");
        }
    }

    #[test]
    fn a_holder_that_has_missed_a_later_move_is_not_the_one_to_recover_with() {
        let [first, second, third] = [("c", 0), ("d", 1), ("e", 2)].map(|(holder, moves)| {
            let keepers = ["a", "b", holder].map(|name| Node::named(name, Role::Keeper));
            let mut view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
            view.placement.get_mut(&ShardId(0)).unwrap().epoch += moves;
            view
        });
        let views = [("a", &first), ("d", &second), ("e", &third)];
        let views = views.map(|(keeper, view)| (NodeId::of(keeper), view)).into();
        let (shard, waits_for, heard) = (ShardId(0), String::new(), Default::default());
        let replica = Recovering { keeper: "a".into(), shard, waits_for, heard };
        let found = Staleness::of(&first, &views, &[replica]);
        assert_eq!(found.left_out, [NodeId::of("e")].into());
        assert_eq!(found.behind, ["a", "d"].map(NodeId::of).into());
    }
}
