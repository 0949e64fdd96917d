//! An operator's questions, from a client whose view is old or whose keepers are slow.

use std::time::Duration;

use tempfile::TempDir;
use twinrun_client::{Client, Error, Patience};
use twinrun_local::{Cluster, Signal};
use twinrun_proto::outcome::Refusal;

use crate::builds::eventually;
use crate::lab::{Lab, options_in_turn};

#[tokio::test]
async fn a_client_from_before_the_first_build_knows_a_misspelt_type() {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::launch(options_in_turn(dir.path())).unwrap();
    // No worker can have joined, as the cluster is founded only while it is waited for.
    let workers: Vec<_> = cluster.manifest().workers().map(|it| it.name.clone()).collect();
    workers.iter().for_each(|worker| cluster.kill(worker).unwrap());
    cluster.wait_until_ready().unwrap();
    let client = Client::from_cluster_file(cluster.manifest_file()).await.unwrap();
    let admin = client.with_patience(Patience::insisting(Duration::from_secs(60))).admin();
    assert_eq!(admin.directory_view().await.unwrap().builds.active, None);
    workers.iter().for_each(|worker| cluster.restart(worker).unwrap());

    let misspelt = "acount/alice".parse().unwrap();
    eventually("the type is refused", async || {
        let verdict = admin.check_type(&misspelt).await;
        matches!(verdict, Err(Error::Refused { why: Refusal::UnknownType, .. }))
    })
    .await;
    assert_eq!(admin.check_type(&"account/alice".parse().unwrap()).await, Ok(()));
}

#[tokio::test]
async fn the_status_outwaits_a_silence_of_every_keeper() {
    let lab = Lab::start_with(3, &[]).await;
    let admin = lab.client.admin();
    admin.directory_view().await.unwrap();
    let signal_keepers = |signal| {
        for keeper in lab.cluster.manifest().keepers() {
            lab.cluster.signal(&keeper.name, signal).unwrap();
        }
    };
    signal_keepers(Signal::STOP);
    let (status, ()) = tokio::join!(admin.cluster(), async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        signal_keepers(Signal::CONT);
    });
    assert_eq!(status.unwrap().nodes.len(), 6);
}
