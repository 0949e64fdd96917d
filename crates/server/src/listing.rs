//! Keeps the view's entry for this keeper true.
//!
//! Clients, and most keepers, reach a keeper only at the address that the view lists. A second
//! process with the same credentials can put its own there. So a keeper goes on checking for as long
//! as it runs, and neither process takes the entry from one that is doing the keeper's work.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};
use twinrun_client::Client;
use twinrun_client::survey::{Survey, Witness};
use twinrun_net::{Node, Retries};
use twinrun_proto::history::Standing;
use twinrun_proto::view::{Change, Role, View};

use crate::lane::Lanes;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A keeper that is ready has the cluster's view, unless it holds no shard. So it seldom asks.
const CHECKS_PER_QUESTION: u32 = 10;
/// A process that takes longer to answer is taken to be gone.
const ANSWER_TIME: Duration = Duration::from_secs(1);

/// Never returns. The keeper's shards serve without waiting for any of this.
pub async fn keep_listed(node: Node, lanes: Lanes) {
    let (mut has_joined, mut was_displaced) = (false, false);
    let mut retries = Retries::up_to(Duration::from_secs(5));
    for check in (0..CHECKS_PER_QUESTION).cycle() {
        let mut view = lanes.view();
        // Once another address is listed, no keeper sends this one a view.
        if has_joined && (check == 0 || !lanes.are_ready()) {
            view = newest_view(&node, view).await;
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
            if !join(&node, view).await {
                retries.wait().await;
                continue;
            }
            has_joined = true;
        }
        sleep(CHECK_EVERY).await;
    }
}

async fn join(node: &Node, view: Arc<View>) -> bool {
    // The seeds know better than an old view, in which every keeper may since have left.
    let found = Client::discover(node.dialer(), &node.contacts()).await.ok();
    let client = found.unwrap_or_else(|| Client::from_view(view, node.dialer()));
    let joined = client.admin().change(Change::Join(node.describe(None))).await;
    match &joined {
        Ok(()) => tracing::info!("joined the cluster"),
        Err(error) => tracing::warn!(%error, "cannot join the cluster yet"),
    }
    joined.is_ok()
}

/// This keeper's own view, or else a newer one from any other keeper.
async fn newest_view(node: &Node, own: Arc<View>) -> Arc<View> {
    let others = own.with_role(Role::Keeper).filter(|(id, _)| *id != node.id());
    let mut addresses: Vec<_> = others.map(|(_, keeper)| keeper.address.clone()).collect();
    addresses.extend(node.contacts());
    addresses.shuffle(&mut rand::rng());
    let view_of = |witness: &Witness| match &witness.standing {
        Standing::Member { view, .. } if witness.keeper != node.id() => {
            Some(view.clone()).filter(|view| view.is_of_the_cluster_of(&own))
        }
        _ => None,
    };
    let has_one = |survey: &Survey| survey.witnesses.iter().any(|it| view_of(it).is_some());
    let theirs = ask(node, &addresses, has_one).await.witnesses.iter().find_map(view_of);
    theirs.filter(|view| view.version > own.version).unwrap_or(own)
}

async fn ask(node: &Node, addresses: &[String], is_enough: impl Fn(&Survey) -> bool) -> Survey {
    let dialer = node.dialer();
    let survey = Survey::take(&dialer, addresses, ANSWER_TIME / 4, is_enough);
    timeout(ANSWER_TIME, survey).await.unwrap_or_default()
}
