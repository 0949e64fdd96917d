//! Announces a worker to the directory.

use std::time::Duration;

use twinrun_client::announce;
use twinrun_net::{Node, Retries};
use twinrun_proto::view;

const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Tries until the directory has committed the announcement.
pub async fn join(node: Node, description: view::Node) {
    let mut retries = Retries::up_to(LONGEST_PAUSE);
    let mut last_complaint = String::new();
    while let Err(error) = announce(&node.dialer(), node.seeds(), description.clone()).await {
        let complaint = error.to_string();
        if complaint != last_complaint {
            tracing::warn!(error = complaint, "cannot join the cluster yet; still trying");
            last_complaint = complaint;
        }
        retries.wait().await;
    }
    tracing::info!("joined the cluster");
}
