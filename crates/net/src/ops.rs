//! Questions for a node's process rather than its lanes. Each has a link of its own.

use std::time::Duration;

use anyhow::Context;
use tokio::time::timeout;
use twinrun_proto::admin::{AdminAnswer, NodeAsk};
use twinrun_proto::fault::Fault;
use twinrun_proto::view;

use crate::identity::role_name;
use crate::{Connection, Node, Purpose};

const ANSWER_TIME: Duration = Duration::from_secs(2);
/// Every chance scans the list, so it must stay short.
const FAULTS: usize = 256;

/// Asks `target` on behalf of an operator. `keeper` is this node.
pub async fn ask(keeper: &Node, target: &view::Node, ask: NodeAsk) -> anyhow::Result<AdminAnswer> {
    if target.id() == keeper.id() {
        return Ok(answer(keeper, ask).await);
    }
    let turn = timeout(ANSWER_TIME, keeper.dial_turns().line(target.id()).acquire_owned()).await;
    let turn = turn.context("earlier questions are still waiting to reach it")??;
    let link = keeper.dialer().dial(&target.address, Some(target.id()), Purpose::Ops).await?;
    drop(turn);
    let (sender, mut receiver) = link.split();
    sender.send(&ask);
    Ok(timeout(ANSWER_TIME, receiver.recv()).await??)
}

pub(crate) async fn serve(node: &Node, link: Connection) {
    let (sender, mut receiver) = link.split();
    if let Ok(Ok(ask)) = timeout(ANSWER_TIME, receiver.recv()).await {
        sender.send(&answer(node, ask).await);
    }
}

async fn answer(node: &Node, ask: NodeAsk) -> AdminAnswer {
    let refuse = |why: &str| AdminAnswer::Refused(format!("{} {why}", node.name()));
    match ask {
        NodeAsk::Catalog => {
            let catalog = node.catalog().get().cloned();
            catalog.map_or_else(|| refuse("runs no handlers"), AdminAnswer::Catalog)
        }
        NodeAsk::ReadSample(build, sample) => {
            // A worker may have restarted with another build since it joined.
            let runs_it = node.catalog().get().is_some_and(|it| it.build == build);
            match node.sample_reader().get().filter(|_| runs_it) {
                Some(read) => {
                    read(sample).await.map_or_else(AdminAnswer::Refused, |()| AdminAnswer::Done)
                }
                None => AdminAnswer::NotFound(format!("{} does not run {build}", node.name())),
            }
        }
        NodeAsk::HttpAnswers => match node.http_answers().get() {
            Some(count) => AdminAnswer::HttpAnswers(node.refused_callers().add_to(count())),
            None => refuse("serves no HTTP"),
        },
        NodeAsk::DiskCaveat => {
            AdminAnswer::DiskCaveat(node.disk_caveat().get().map(ToString::to_string))
        }
        NodeAsk::ColdHistory(ask) => match (node.archive_reader().get(), ask.open()) {
            (Some(read), Some(ask)) => read(ask).await,
            (None, _) => refuse("has no --archive, which is where that history has moved"),
            (_, None) => refuse("got a question that was damaged on its way"),
        },
        NodeAsk::MarkArchive => match node.archive_marker().get() {
            Some(mark) => mark().await,
            None => refuse("does not know where the archive is"),
        },
        _ if !node.allows_faults() => refuse("was started without --allow-faults"),
        NodeAsk::Inject(fault) => {
            inject(node, fault).map_or_else(AdminAnswer::Refused, |()| AdminAnswer::Done)
        }
        NodeAsk::ClearFaults => {
            node.faults().clear();
            AdminAnswer::Done
        }
        NodeAsk::Faults => AdminAnswer::Faults(node.faults().list()),
    }
}

fn inject(node: &Node, fault: Fault) -> Result<(), String> {
    if !fault.kind.applies_to(node.role()) {
        return Err(format!("this kind of fault does not apply to a {}", role_name(node.role())));
    }
    if !(0.0..=1.0).contains(&fault.rate) {
        return Err("the rate must be from 0 to 1".into());
    }
    if node.faults().list().len() >= FAULTS {
        return Err(format!("a node holds {FAULTS} faults at most; clear them first"));
    }
    tracing::warn!(?fault, "injected a fault");
    node.faults().inject(fault);
    Ok(())
}
