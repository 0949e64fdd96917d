//! Injects, lists and clears faults, on every node that answers.

use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_proto::fault::{Fault, FaultKind, FiredFault, Pattern};
use twinrun_proto::view::{Node, Role, View};
use twinrun_proto::{Name, NodeId};

use super::{Admin, ask, natural};
use crate::calls::Destination;
use crate::{Client, Error, Patience};

/// The keeper makes a TLS handshake with each node, which on a starved host can take half a second.
pub(super) const RELAY_TIME: Duration = Duration::from_millis(1800);
const LONGEST_MS: u64 = 365 * 24 * 3600 * 1000;

/// A fault, and where to inject it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultOrder {
    /// A node's name, or `workers` or `keepers` for each of those.
    pub node: Name,
    pub kind: FaultKind,
    #[serde(default = "every_chance")]
    pub rate: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entity: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ms: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peers: Option<Vec<Name>>,
    #[serde(default)]
    pub pattern: Pattern,
}

/// A fault on one node.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    #[serde(flatten)]
    pub order: FaultOrder,
    pub fired: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultList {
    pub faults: Vec<FaultReport>,
    pub unreachable: Vec<Name>,
}

/// Which nodes acknowledged a command. One that is only paused may still obey it when it wakes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Reach {
    pub nodes: Vec<Name>,
    pub unreachable: Vec<Name>,
}

fn every_chance() -> f64 {
    1.0
}

impl FaultOrder {
    /// A fault that takes every chance.
    pub fn new(node: &str, kind: FaultKind) -> Self {
        Self::describe(node.into(), Fault::always(kind))
    }

    fn describe(node: Name, fault: Fault) -> Self {
        let Fault { kind, rate, count, entity, ms, peers, pattern } = fault;
        let entity = entity.map(|entity| entity.to_string());
        let (ms, peers) = ((ms != 0).then_some(ms), (!peers.is_empty()).then_some(peers));
        Self { node, kind, rate, count, entity, ms, peers, pattern }
    }

    fn fault(&self, view: &View) -> Result<Fault, Error> {
        let Self { kind, rate, count, pattern, .. } = *self;
        if !(0.0..=1.0).contains(&rate) {
            return Err(Error::bad_request("`rate` must be from 0 to 1"));
        }
        let ms = self.ms.unwrap_or(0);
        let is_timed =
            matches!(kind, FaultKind::Stall | FaultKind::SlowDisk | FaultKind::ClockSkew);
        if is_timed && self.ms.is_none() {
            return Err(Error::bad_request("this kind of fault needs `ms`"));
        }
        if ms.unsigned_abs() > LONGEST_MS || (ms < 0 && kind != FaultKind::ClockSkew) {
            let rule = "`ms` must be at most a year, and only clock_skew may have a negative one";
            return Err(Error::bad_request(rule));
        }
        let mut peers = Vec::new();
        for peer in self.peers.iter().flatten() {
            peers.extend(select(view, peer)?.into_iter().map(|node| node.name.clone()));
        }
        let entity = self.entity.as_deref().map(str::parse).transpose()?;
        Ok(Fault { kind, rate, count, entity, ms, peers, pattern })
    }
}

impl Admin {
    pub async fn inject(&self, order: &FaultOrder) -> Result<Reach, Error> {
        let relay = self.prompt_keeper().await?;
        let view = self.client.view();
        let (fault, nodes) = (order.fault(&view)?, select(&view, &order.node)?);
        if let Some(node) = nodes.iter().find(|node| !order.kind.applies_to(node.role)) {
            let message = format!("this kind of fault does not apply to {}", node.name);
            return Err(Error::bad_request(message));
        }
        // It insists, so as to reach a keeper that has just restarted.
        let client = self.client.with_patience(Patience::insisting(RELAY_TIME));
        Ok(ask_nodes(&client, relay, nodes, NodeAsk::Inject(fault)).await?.0)
    }

    pub async fn clear_faults(&self) -> Result<Reach, Error> {
        Ok(self.ask_every_node(NodeAsk::ClearFaults).await?.0)
    }

    pub async fn faults(&self) -> Result<FaultList, Error> {
        let (reach, answers) = self.ask_every_node(NodeAsk::Faults).await?;
        let mut reports = Vec::new();
        for (node, answer) in reach.nodes.iter().zip(answers) {
            let AdminAnswer::Faults(faults) = answer else { continue };
            reports.extend(faults.into_iter().map(|FiredFault { fault, fired }| FaultReport {
                order: FaultOrder::describe(node.clone(), fault),
                fired,
            }));
        }
        Ok(FaultList { faults: reports, unreachable: reach.unreachable })
    }

    async fn ask_every_node(&self, question: NodeAsk) -> Result<(Reach, Vec<AdminAnswer>), Error> {
        let relay = self.prompt_keeper().await?;
        let client = self.client.with_patience(Patience::yielding(RELAY_TIME));
        ask_nodes(&client, relay, self.client.view().nodes.values().collect(), question).await
    }
}

fn select<'a>(view: &'a View, name: &str) -> Result<Vec<&'a Node>, Error> {
    let all = |role| view.with_role(role).map(|(_, node)| node).collect();
    let nodes: Vec<_> = match name {
        "workers" => all(Role::Worker),
        "keepers" => all(Role::Keeper),
        _ => view.nodes.get(&NodeId::of(name)).into_iter().collect(),
    };
    if nodes.is_empty() {
        return Err(Error::bad_request(format!("the cluster has no node named {name:?}")));
    }
    Ok(nodes)
}

/// Asks keepers directly and workers through `relay`. It fails only if no node answers.
async fn ask_nodes(
    client: &Client,
    relay: NodeId,
    mut nodes: Vec<&Node>,
    question: NodeAsk,
) -> Result<(Reach, Vec<AdminAnswer>), Error> {
    nodes.sort_by_key(|node| natural(&node.name));
    let results = join_all(nodes.iter().map(|node| {
        let link = if node.role == Role::Keeper { node.id() } else { relay };
        ask(client, Destination::Keeper(link), AdminAsk::Node(node.id(), question.clone()))
    }));
    let (mut reach, mut answers, mut failure) = (Reach::default(), Vec::new(), None);
    for (node, result) in nodes.iter().zip(results.await) {
        match result {
            Ok(answer) => {
                reach.nodes.push(node.name.clone());
                answers.push(answer);
            }
            Err(error) => {
                reach.unreachable.push(node.name.clone());
                failure = Some(error);
            }
        }
    }
    failure.filter(|_| answers.is_empty()).map_or(Ok((reach, answers)), Err)
}
