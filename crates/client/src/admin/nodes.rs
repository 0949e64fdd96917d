//! Taking nodes out of a cluster that keeps serving.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::select_ok;
use twinrun_proto::admin::{AdminAsk, Health, NodeAsk};
use twinrun_proto::order::Subject;
use twinrun_proto::view::{Change, Role, View};
use twinrun_proto::{BuildId, NodeId};

use super::{Admin, NodeReport, ask};
use crate::calls::Destination;
use crate::{Error, Patience};

/// Longer than a keeper waits for a node.
const PROBE: Patience = Patience::yielding(Duration::from_secs(3));

impl Admin {
    /// Starts or stops moving every shard off a keeper.
    pub async fn drain(&self, keeper: &str, is_draining: bool) -> Result<(), Error> {
        if is_draining {
            let (view, id) = (self.directory_view().await?, NodeId::of(keeper));
            if has_only_successors_beside_it(&view, id) && self.is_running(&view, id).await {
                return Err(Error::Conflict(format!(
                    "the shards of {keeper} could only move to a keeper on its own machine, which \
                     would then hold two of their replicas: stop it first, or add another machine"
                )));
            }
        }
        self.change(Change::Drain { keeper: keeper.into(), is_draining }).await
    }

    /// How many shards a keeper still holds. It lets go of each once its successor votes.
    pub async fn shards_left_on(&self, keeper: &str) -> Result<usize, Error> {
        let view = self.directory_view().await?;
        let places = view.placement.values();
        Ok(places.filter(|it| it.is_held_by(NodeId::of(keeper))).count())
    }

    /// Forgets a keeper that holds no shards, or a worker that has stopped.
    pub async fn remove(&self, name: &str) -> Result<(), Error> {
        let (view, id) = (self.directory_view().await?, NodeId::of(name));
        let is_repeat = view.removed.contains_key(&id)
            || view.added.revisions.recent.contains_key(&Subject::Node(name.into()));
        match view.nodes.get(&id).filter(|node| node.name == name) {
            None if !is_repeat => return Err(no_node_named(name)),
            // It would join again by itself.
            Some(node) if node.role == Role::Worker && self.is_running(&view, id).await => {
                return Err(Error::Conflict(format!("{name} is still running: stop it first")));
            }
            Some(node) if node.role == Role::Worker => self.check_removal(&view, name).await?,
            _ => {}
        }
        self.change(Change::Remove(name.into())).await
    }

    /// A removal that makes another build active is a change of builds, and is checked as one.
    async fn check_removal(&self, view: &View, worker: &str) -> Result<(), Error> {
        let (id, mut after) = (NodeId::of(worker), view.clone());
        after.nodes.remove(&id);
        let heir = after.heir_of_deserted_build().filter(|_| view.deploys_by_removal(id));
        let Some(heir) = heir else { return Ok(()) };
        let explain = |why| {
            format!(
                "without {worker}, build {heir} would take over: {why}. Remove that build's workers \
                 first, or choose it with `build activate {heir} --force`"
            )
        };
        self.check_heir(&after, heir).await.map_err(|error| match error {
            Error::Conflict(why) => Error::Conflict(explain(why)),
            Error::Unavailable(why) => Error::Unavailable(explain(why)),
            other => other,
        })
    }

    /// Whether any keeper reaches this node's process.
    async fn is_running(&self, view: &View, node: NodeId) -> bool {
        let client = self.client.with_patience(PROBE);
        let is_keeper = view.nodes.get(&node).is_some_and(|it| it.role == Role::Keeper);
        let probes = view.with_role(Role::Keeper).map(|(keeper, _)| {
            let question = if is_keeper { NodeAsk::HttpAnswers } else { NodeAsk::Catalog };
            let probe = AdminAsk::Node(node, question);
            Box::pin(ask(&client, Destination::Keeper(keeper), probe))
        });
        select_ok(probes).await.is_ok()
    }

    /// How many more keepers may fail while this one is stopped. `None` if it holds no shard.
    pub async fn spare_replicas_without(&self, name: &str) -> Result<Option<usize>, Error> {
        let cluster = self.cluster().await?;
        let is_up = cluster.nodes.iter().any(|it| it.name == name && it.state != Health::Down);
        let held = cluster.shards.iter().filter(|it| it.replicas.iter().any(|it| it == name));
        Ok(held.map(|it| it.spare_replicas.saturating_sub(is_up.into())).min())
    }

    /// What would stop working if this node stopped now. Empty means that it is safe.
    pub async fn risks_of_stopping(&self, name: &str) -> Result<Vec<String>, Error> {
        // The first view lists every node to ask, and the last shows a move that has just begun.
        self.directory_view().await?;
        let (cluster, view) = (self.cluster().await?, self.directory_view().await?);
        let Some(node) = cluster.nodes.iter().find(|node| node.name == name) else {
            return Err(no_node_named(name));
        };
        let others =
            cluster.nodes.iter().filter(|other| other.name != name && other.role == node.role);
        if node.role == Role::Worker {
            let usable: Vec<_> = others.filter(|other| other.state <= Health::Slow).collect();
            let machines_left = |build: BuildId| {
                let id = Some(build.to_string());
                let workers = usable.iter().filter(|it| it.build == id);
                workers.map(|it| &it.machine).collect::<BTreeSet<_>>().len()
            };
            let build = view.nodes.get(&NodeId::of(name)).and_then(|it| it.build);
            return Ok(Vec::from_iter(build.and_then(|it| shortage(&view, it, machines_left))));
        }
        // Five replicas can do without a keeper that is down. One that is on its way back is worth the wait.
        let is_missed = |peer: &&NodeReport| {
            let both = [NodeId::of(name), NodeId::of(&peer.name)];
            let mut shared =
                view.placement.iter().filter(|(_, it)| both.iter().all(|id| it.is_held_by(*id)));
            let has_spare =
                |shard| cluster.shards.iter().any(|it| it.shard == shard && it.spare_replicas > 0);
            shared.any(|(shard, _)| peer.state != Health::Down || !has_spare(*shard))
        };
        let risk = |peer: &NodeReport| {
            let waits = cluster.recovering.iter().find(|it| it.keeper == peer.name);
            let how = match (peer.state, waits) {
                (Health::Down, _) => "does not answer".into(),
                (_, Some(replica)) => format!("is still recovering ({})", replica.waits_for),
                (Health::Recovering, None) => {
                    "is stopping, or does not hold all its replicas yet".into()
                }
                _ => "has a full disk, or has lost touch with a leader".into(),
            };
            format!("it shares shards with {}, which {how}", peer.name)
        };
        let unwell = others.clone().filter(|peer| peer.state != Health::Up).filter(is_missed);
        let unsettled = unsettled_shards(&view, NodeId::of(name), node.state);
        let risks: Vec<_> = unwell.map(risk).chain(unsettled).collect();
        if !risks.is_empty() {
            return Ok(risks);
        }
        let broken = |link: [NodeId; 2]| {
            let [one, other] = link.map(|keeper| view.name_of(keeper));
            format!("it shares shards with {one} and {other}, which cannot reach each other")
        };
        let running = others.filter(|it| it.state != Health::Down).map(|it| NodeId::of(&it.name));
        let links = self.broken_links_beside(&view, NodeId::of(name), running.collect()).await;
        Ok(links.into_iter().map(broken).collect())
    }
}

/// What a build would lack, if each build were left on so many machines.
fn shortage(
    view: &View,
    build: BuildId,
    machines_left: impl Fn(BuildId) -> usize,
) -> Option<String> {
    let (left, needed) = (machines_left(build), view.two_crews());
    // The active build cannot stand in for a trial's once that has migrated a state.
    let is_used = [view.builds.active, view.builds.trial.map(|it| it.build)].contains(&Some(build));
    // A deployment by restarts must take the active build below two crews before the new one takes over.
    let heir = view.added.incoming_build.filter(|it| view.may_take_over(*it));
    let with_heir = left + heir.map_or(0, machines_left);
    let is_enough = left >= view.shape.copies.into() && with_heir >= needed;
    (is_used && !is_enough).then(|| {
        format!("{left} worker machines of its build would be left, and two crews need {needed}")
    })
}

/// Every keeper can look well between one holder's leaving and the next one's arrival, and while a
/// split's child is founded. That may be waiting for a keeper that is unwell, which may therefore stop.
fn unsettled_shards(view: &View, keeper: NodeId, health: Health) -> impl Iterator<Item = String> {
    let held = view.placement.iter().filter(move |(_, place)| place.is_held_by(keeper));
    held.filter_map(move |(shard, place)| match place.is_moving() {
        true => Some(format!("shard {shard} is moving")),
        false => (view.is_unstarted_child(*shard) && health == Health::Up)
            .then(|| format!("shard {shard} is being founded")),
    })
}

/// Whether the keeper holds shards, and its machine cannot be spared among those that they could end up on.
fn has_only_successors_beside_it(view: &View, keeper: NodeId) -> bool {
    let others = view.with_role(Role::Keeper).filter(|(id, _)| *id != keeper);
    let staying = others.filter(|(id, _)| !view.draining.contains(id));
    let machines: BTreeSet<_> = staying.map(|(_, node)| &node.machine).collect();
    machines.len() == view.replica_count()
        && view.nodes.get(&keeper).is_some_and(|node| machines.contains(&node.machine))
        && view.placement.values().any(|it| it.is_held_by(keeper))
}

fn no_node_named(name: &str) -> Error {
    Error::NotFound(format!("there is no node named {name:?}"))
}

#[cfg(test)]
mod tests {
    use twinrun_proto::ShardId;
    use twinrun_proto::view::{Node, Shape};

    use super::*;

    #[test]
    fn the_active_build_may_fall_to_one_crew_only_beside_a_build_that_can_take_over() {
        let (old, new) = (BuildId(1), BuildId(2));
        let keepers = vec![Node::named("k", Role::Keeper)];
        let mut view = View::founding(Shape { copies: 3, shards: 1 }, keepers);
        view.builds.active = Some(old);
        view.builds.registered = [old, new].map(|build| (build, Default::default())).into();
        assert!(shortage(&view, old, |_| 5).is_some(), "a build that is only staged counts");
        view.added.incoming_build = Some(new);
        for (left, pinned, is_safe) in [
            ([6, 0], false, true),
            ([5, 0], false, false),
            ([5, 1], false, true),
            ([3, 3], false, true),
            ([3, 2], false, false),
            ([2, 9], false, false),
            ([5, 9], true, false),
        ] {
            view.builds.pinned = pinned;
            let risk = shortage(&view, old, |build| left[usize::from(build == new)]);
            assert_eq!(risk.is_none(), is_safe, "{left:?}");
        }
    }

    #[test]
    fn a_healthy_keeper_must_stay_while_a_splits_child_is_founded() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let keeper = keepers[0].id();
        let mut view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
        view.placement.insert(ShardId(1), view.placement[&ShardId(0)].clone());
        for (has_started, health, risks) in
            [(false, Health::Up, 1), (false, Health::Slow, 0), (true, Health::Up, 0)]
        {
            view.placement.get_mut(&ShardId(1)).unwrap().has_started = has_started;
            assert_eq!(unsettled_shards(&view, keeper, health).count(), risks, "{health:?}");
        }
    }
}
