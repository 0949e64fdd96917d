//! Which shards a cut of a running cluster must hold.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use twinrun_client::calls::Destination;
use twinrun_client::{Client, Error, Patience};
use twinrun_keeper::image::Head;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ReplicaRole, ShardAsk};
use twinrun_proto::order::Policies;
use twinrun_proto::slots::Split;
use twinrun_proto::view::View;
use twinrun_proto::{Name, NodeId, Quorum, ShardId, Timestamp};

use crate::cut::{Cut, Inconsistent};
use crate::manifest::Manifest;
use crate::survey::Survey;

/// A split's child that has not started, and does not answer within this, is left out of the cut.
const CHILD_PATIENCE: Patience = Patience::yielding(Duration::from_secs(1));
/// Only one keeper can answer for a part of a cut. If it is gone, another cut is the quicker way.
pub const LANE_PATIENCE: Patience = Patience::insisting(Duration::from_secs(3));
/// The pause when a keeper has no rows at hand.
pub const BREATHER: Duration = Duration::from_millis(2);

pub struct Extent {
    pub view: Arc<View>,
    pub split: Option<Split>,
    child: Option<ShardId>,
}

impl Extent {
    pub async fn find(client: &Client) -> anyhow::Result<Self> {
        let view = client.admin().view().await?;
        let child = child_to_copy(client, &view).await;
        let split = view.split().filter(|split| child.is_some() || view.is_forking(split.child));
        Ok(Self { view, split, child })
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.view.slots.shards().chain(self.child)
    }

    /// Checks that the surveys of these shards fit together.
    pub fn fit(&self, surveys: Vec<Survey>) -> Result<Cut, Inconsistent> {
        let cut = Cut::check(surveys)?;
        cut.check_handovers(&self.view.slots, self.split).map(|()| cut)
    }

    /// The same, and describes them.
    pub fn check(
        &self,
        cluster: &Name,
        surveys: Vec<Survey>,
        taken: Timestamp,
    ) -> anyhow::Result<(Manifest, Cut)> {
        let (view, split, cut) = (&self.view, self.split, self.fit(surveys)?);
        // The view may be of any age, but every shard has logged each change that was confirmed.
        let logged = cut.surveys().iter().filter_map(|survey| survey.policies.as_ref());
        let Policies { services, paused_handlers, retention, send_quota, .. } =
            logged.fold(Policies::of(view), Policies::merged_with);

        let manifest = Manifest {
            cluster: cluster.clone(),
            history: Some(view.history),
            salt: view.beginning.salt(),
            may_have_padded_keys: view.beginning.may_have_padded_keys(),
            retention,
            send_quota,
            taken,
            copies: view.shape.copies,
            slots: view.slots.clone(),
            split,
            services,
            paused_handlers,
            heads: cut.surveys().iter().map(|survey| survey.head.seal()).collect(),
        };
        Ok((manifest, cut))
    }
}

/// A new shard holds nothing of its own until it has started. It may start, and a split may begin, at
/// any moment, but [`Cut::check`] finds both.
async fn child_to_copy(client: &Client, view: &View) -> Option<ShardId> {
    let child = view.shards().find(|shard| *shard == view.slots.next_shard())?;
    let answers = async || catch_up(&client.with_patience(CHILD_PATIENCE), child).await.is_ok();
    (!view.is_unstarted_child(child) || answers().await).then_some(child)
}

/// Waits until the shard has a leader, and returns its term.
pub async fn catch_up(client: &Client, shard: ShardId) -> anyhow::Result<u64> {
    let ask = AdminAsk::Shard(shard, ShardAsk::CatchUp);
    let answer = client.admin().ask(Destination::Leader(shard), ask).await;
    match answer.map_err(|error| not_in_cut(shard, error.into()))? {
        AdminAnswer::CaughtUp { term } => Ok(term),
        _ => bail!("an unexpected answer"),
    }
}

/// Fails unless a copy with this head has every commit that was acknowledged before [`catch_up`] gave `term`.
///
/// A leader that was deposed without knowing it would lack some. It was not, if after the cut a majority
/// of its membership has still seen no later term.
pub async fn check_current(
    client: &Client,
    shard: ShardId,
    head: &Head,
    term: u64,
) -> anyhow::Result<()> {
    let status_on = async |keeper: NodeId| {
        let lanes = client.admin().lanes_of(keeper).await;
        let mut replicas = lanes.iter().flat_map(|lane| &lane.shards);
        let status = replicas.find(|it| (it.shard, it.term) == (shard, term))?;
        Some(Confirmation {
            keeper,
            role: status.role.clone(),
            voters: status.voters.clone(),
            quorum: status.quorum,
        })
    };
    let view = client.view();
    let mut answers: FuturesUnordered<_> = view.replicas(shard).map(status_on).collect();
    let mut confirmations = Vec::new();
    while !uphold_leader(&confirmations)
        && let Some(answer) = answers.next().await
    {
        confirmations.extend(answer);
    }
    if head.last_entry().term == term && uphold_leader(&confirmations) {
        return Ok(());
    }
    for Confirmation { keeper, role, .. } in &confirmations {
        if let ReplicaRole::Recovering(waiting) = role {
            bail!(
                "the leader of shard {shard} is not confirmed by {} ({waiting})",
                view.name_of(*keeper)
            );
        }
    }
    bail!("the leader of shard {shard} has changed")
}

/// What a replica says of itself, while it is still in the leader's term.
struct Confirmation {
    keeper: NodeId,
    role: ReplicaRole,
    voters: Vec<NodeId>,
    quorum: Quorum,
}

/// Only the leader is sure to have its term's last membership.
fn uphold_leader(confirmations: &[Confirmation]) -> bool {
    confirmations.iter().find(|it| it.role == ReplicaRole::Leader).is_some_and(|leader| {
        let voting = confirmations.iter().filter(|it| {
            leader.voters.contains(&it.keeper) && !matches!(it.role, ReplicaRole::Recovering(_))
        });
        voting.count() >= leader.quorum.majority()
    })
}

pub fn not_in_cut(shard: ShardId, error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::Forbidden(_)) => error.context("backups and exports need an admin token"),
        _ => error.context(format!("shard {shard} is not in the cut")),
    }
}

#[test]
fn a_leader_is_upheld_only_by_a_majority_of_its_own_seats() {
    // The first keeper leads, and the voters are numbered from it.
    for (seats, voters, confirming, is_upheld) in [
        (3, 3, &[0, 2][..], true),
        (3, 3, &[0], false),
        (3, 3, &[0, 3], false),
        (5, 5, &[0, 1], false),
        (5, 3, &[0, 1], false),
        (5, 5, &[1, 2, 3], false),
        (5, 5, &[0, 3, 4], true),
    ] {
        let confirm = |&keeper: &u32| Confirmation {
            keeper: NodeId(keeper),
            role: if keeper == 0 { ReplicaRole::Leader } else { ReplicaRole::Follower },
            voters: (0..voters).map(NodeId).collect(),
            quorum: Quorum::of(seats),
        };
        let confirmations: Vec<_> = confirming.iter().map(confirm).collect();
        assert_eq!(uphold_leader(&confirmations), is_upheld, "{confirming:?} of {seats}");
    }
}
