//! Finds a keeper that has got a new address at the same time as this one.
//!
//! Only the directory can list a new address, and it has no leader until its keepers meet. For a founder
//! the configuration says where. For any other keeper the seeds do, which are an operator's word too.
//!
//! That must not bring a cluster and copies of its disks together. So a keeper that is at its listed
//! address never searches, and one that serves is never found. Nor is an address tried because somebody
//! has called from it.

use std::time::Duration;

use twinrun_client::survey::{Survey, Witness};
use twinrun_net::{Connection, Node, Purpose};
use twinrun_proto::NodeId;
use twinrun_proto::timeline::Affiliation;
use twinrun_proto::view::View;

/// For a peer that cannot be reached where the view lists it.
pub(super) async fn dial_at_a_seed(node: &Node, view: &View, peer: NodeId) -> Option<Connection> {
    let has_moved = view.nodes.get(&node.id())?.address != node.address();
    if !has_moved || node.config()?.founders.iter().any(|it| NodeId::of(&it.name) == peer) {
        return None;
    }
    let (dialer, has_peer) = (node.dialer(), |survey: &Survey| survey.of(peer).is_some());
    let survey = Survey::take(&dialer, node.seeds(), Duration::ZERO, has_peer).await;
    let Witness { address, standing, .. } = survey.of(peer)?;
    let Affiliation::Member { is_serving: false, .. } = standing else { return None };
    dialer.dial(address, Some(peer), Purpose::Peer).await.ok()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use twinrun_net::NodeArgs;
    use twinrun_net::config::Founder;
    use twinrun_net::provision::Folder;
    use twinrun_proto::view::Role;

    use super::*;
    use crate::founding::answer;

    /// Whether a keeper gets a link to a peer that answers at its seed. Neither is a founder.
    async fn finds_peer(has_moved: bool, is_serving: bool) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path().join("config"));
        let founder = |n| {
            let (name, address) = (format!("keeper-{n}").into(), format!("127.0.0.1:{n}"));
            Founder { name, address, zone: None }
        };
        folder.create(3, 3, None, (1..=3).map(founder).collect()).unwrap();
        let start = |name: &str, seeds| {
            folder.issue(Role::Keeper, name, &[], 1).unwrap();
            let args = NodeArgs {
                credentials: folder.credentials_file(name),
                config: Some(folder.config_file()),
                seeds,
                listen: Some(([127, 0, 0, 1], 0).into()),
                advertise: None,
                machine: Some(name.into()),
                zone: None,
                allow_faults: false,
                next_version: false,
            };
            Node::start(args, Role::Keeper).unwrap()
        };
        let peer = start("peer", Vec::new());
        let seeker = start("seeker", vec![peer.address().into()]);
        let (mut view, mut listed) =
            (folder.config().unwrap().founding_view(), seeker.describe(None));
        if has_moved {
            listed.address = "127.0.0.1:4".into();
        }
        view.nodes.insert(seeker.id(), listed);
        [&peer, &seeker].iter().for_each(|node| node.bind(view.history));

        let (view, machine) = (Arc::new(view), peer.machine().clone());
        let standing =
            Affiliation::Member { view: view.clone(), is_serving, is_on_probation: false, machine };
        let mut listener = peer.listen().await.unwrap();
        let answer_survey = async {
            answer(listener.accept().await, &peer, async |_| Ok(standing)).await;
            std::future::pending().await
        };
        tokio::select! {
            link = dial_at_a_seed(&seeker, &view, peer.id()) => link.is_some(),
            never = answer_survey => never,
        }
    }

    #[tokio::test]
    async fn the_seeds_join_no_keeper_to_a_cluster_that_has_stayed_or_that_serves() {
        assert!(finds_peer(true, false).await);
        assert!(!finds_peer(false, false).await, "a cluster has dialled a copy at its seed");
        assert!(!finds_peer(true, true).await, "a copy has dialled a cluster that serves");
    }
}
