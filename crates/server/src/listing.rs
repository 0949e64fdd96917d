//! Keeps the view's entry for this keeper true.
//!
//! Clients, and most keepers, reach a keeper only at the address that the view lists. A second
//! process with the same credentials can put its own there. So a keeper goes on checking for as long
//! as it runs, and neither process takes the entry from one that is doing the keeper's work.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};
use twinrun_client::Client;
use twinrun_client::survey::{Survey, Witness};
use twinrun_net::{Node, Retries};
use twinrun_proto::timeline::Affiliation;
use twinrun_proto::view::{Change, Role, View};

use crate::lane::Lanes;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A keeper that is ready has the cluster's view, unless it holds no shard. So it seldom asks.
const CHECKS_PER_QUESTION: u32 = 10;
/// While nothing but its own disk says what the view is, a keeper does not join.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A process that takes longer to answer is taken to be gone.
const ANSWER_TIME: Duration = Duration::from_secs(1);

/// Returns only if the keeper must stop. Its shards serve without waiting for any of this.
pub async fn keep_listed(node: Node, lanes: Lanes) -> anyhow::Result<()> {
    let (mut has_joined, mut was_displaced) = (false, false);
    let mut retries = Retries::up_to(Duration::from_secs(5));
    for check in (0..CHECKS_PER_QUESTION).cycle() {
        let mut view = lanes.view();
        // Once another address is listed, no keeper sends this one a view. The saved view of a
        // machine that was replaced still lists its own.
        if !has_joined || check == 0 || !lanes.are_ready() {
            match peers_view(&node, &view).await {
                Some(theirs) => view = theirs,
                None if lanes.trust_their_view() => view = lanes.view(),
                None => {
                    sleep(ASK_AGAIN_AFTER).await;
                    continue;
                }
            }
        }
        let listed = view.nodes.get(&node.id()).map(|it| it.address.as_str());
        let other = listed.filter(|address| *address != node.address());
        let holder = match other {
            Some(address) => ask(&node, &[address.into()], |_| false).await.of(node.id()).cloned(),
            None => None,
        };
        let is_displaced = holder.as_ref().is_some_and(Witness::is_serving);
        if is_displaced && !was_displaced {
            tracing::error!(address = other, "another process serves as this keeper: stop one");
        }
        was_displaced = is_displaced;
        // A holder that does not serve may be starting, or be this very process under a former
        // address. Only one process of a keeper can vote in its shards, so that one has the say.
        let outranks = || if lanes.holds_shards() { lanes.are_all_ready() } else { !has_joined };
        let may_join = holder.is_none() || !is_displaced && outranks();
        if may_join && (!has_joined || other.is_some()) {
            let has_moved = other.is_some() && lanes.holds_shards();
            let version = view.version;
            let joined = tokio::select! {
                joined = join(&node, view.clone()) => joined,
                () = suggest_join(&node, &lanes, version), if has_moved => true,
            };
            if !joined {
                check_machine(&node, &view).await?;
                retries.wait().await;
                continue;
            }
            has_joined = true;
        }
        sleep(CHECK_EVERY).await;
    }
    Ok(())
}

/// Fails if this keeper has come to the machine of another with which it shares a shard, as their two
/// replicas would confirm writes that no other machine holds. The peers themselves are asked,
/// because they may have left the machines that the view lists.
async fn check_machine(node: &Node, view: &View) -> anyhow::Result<()> {
    let peers = view.nodes.iter().filter(|(id, _)| view.share_a_shard(node.id(), **id));
    let addresses: Vec<_> = peers.map(|(_, peer)| peer.address.clone()).collect();
    let is_beside = |witness: &Witness| {
        let Affiliation::Member { view: theirs, machine, .. } = &witness.standing else {
            return false;
        };
        let view = if theirs.version > view.version { theirs } else { view };
        // Otherwise the directory has put them together, for a move that needs both to end.
        let has_moved = view.nodes.get(&node.id()).is_some_and(|it| it.machine != *machine);
        machine == node.machine() && has_moved && view.share_a_shard(node.id(), witness.keeper)
    };
    let survey = ask(node, &addresses, |survey| survey.witnesses.iter().any(is_beside)).await;
    if let Some(Witness { address, .. }) = survey.witnesses.into_iter().find(is_beside) {
        bail!(
            "the keeper at {address} shares shards with this one and is also on machine {}, whose \
             loss would lose commits: move one, or correct its --machine",
            node.machine()
        );
    }
    Ok(())
}

/// Returns once the view lists this keeper's address. The keeper may itself lead the directory, where
/// no client can reach it until then.
///
/// The view of `version` lists another. The lanes may have an older one, which still lists this address.
async fn suggest_join(node: &Node, lanes: &Lanes, version: u64) {
    while !lanes.are_listed() || lanes.view().version < version {
        lanes.suggest(Change::Join(node.describe(None)));
        sleep(CHECK_EVERY).await;
    }
}

async fn join(node: &Node, view: Arc<View>) -> bool {
    // The seeds know better than an old view, in which every keeper may since have left.
    let found = Client::discover(node.dialer(), &node.contacts()).await.ok();
    let client = found.unwrap_or_else(|| Client::from_view(view, node.dialer()));
    let joined = client.admin().join(node.describe(None)).await;
    match &joined {
        Ok(()) => tracing::info!("joined the cluster"),
        Err(error) => tracing::warn!(%error, "cannot join the cluster yet"),
    }
    joined.is_ok()
}

/// Any other keeper's view that is at least as new as this one's.
async fn peers_view(node: &Node, own: &View) -> Option<Arc<View>> {
    let others = own.with_role(Role::Keeper).filter(|(id, _)| *id != node.id());
    let mut addresses: Vec<_> = others.map(|(_, keeper)| keeper.address.clone()).collect();
    addresses.extend(node.contacts());
    addresses.shuffle(&mut rand::rng());
    let view_of = |witness: &Witness| match &witness.standing {
        Affiliation::Member { view, .. } if witness.keeper != node.id() => Some(view.clone())
            .filter(|view| view.is_of_the_cluster_of(own) && view.version >= own.version),
        _ => None,
    };
    let has_one = |survey: &Survey| survey.witnesses.iter().any(|it| view_of(it).is_some());
    ask(node, &addresses, has_one).await.witnesses.iter().find_map(view_of)
}

async fn ask(node: &Node, addresses: &[String], is_enough: impl Fn(&Survey) -> bool) -> Survey {
    let dialer = node.dialer();
    let survey = Survey::take(&dialer, addresses, ANSWER_TIME / 4, is_enough);
    timeout(ANSWER_TIME, survey).await.unwrap_or_default()
}
