//! Whether a cluster answers requests, asked as any HTTP client would.

use std::time::Duration;

use serde::Deserialize;
use twinrun_proto::admin::Health;

use crate::{Manifest, Member};

const ANSWER_TIME: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct Status {
    nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
struct NodeStatus {
    name: String,
    state: Health,
}

/// The names of the nodes in `running` that do not serve yet. Keepers come first, and while one is
/// missing the workers are not looked at.
pub(crate) fn unready(manifest: &Manifest, running: &[&Member]) -> Vec<String> {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(ANSWER_TIME));
    let agent = config.build().new_agent();
    let get = |node: &Member, path: &str| {
        let request = agent.get(format!("{}{path}", node.http.as_ref()?));
        let request =
            request.header("authorization", format!("Bearer {}", manifest.token.expose()));
        request.call().ok()?.body_mut().read_to_string().ok()
    };
    let names = |fails: &dyn Fn(&Member) -> bool| -> Vec<String> {
        running.iter().filter(|node| fails(node)).map(|node| node.name.clone()).collect()
    };

    let keepers = names(&|node| node.http.is_some() && get(node, "/healthz").is_none());
    if !keepers.is_empty() {
        return keepers;
    }
    // A keeper acts on its own view, so a worker serves every caller only once each keeper lists it.
    let list_of = |keeper: &&Member| {
        let status = get(keeper, "/v1/cluster").and_then(|text| serde_json::from_str(&text).ok());
        status.map(|Status { nodes }| nodes).unwrap_or_default()
    };
    let lists: Vec<_> = running.iter().filter(|node| node.http.is_some()).map(list_of).collect();
    // A quarantine lasts through a restart, so there is no point in waiting for its end.
    let settled = |node: &NodeStatus| matches!(node.state, Health::Up | Health::Quarantined);
    names(&|node| {
        let entries = lists.iter().flatten().filter(|it| it.name == node.name);
        entries.clone().count() < lists.len() || !entries.into_iter().any(settled)
    })
}
