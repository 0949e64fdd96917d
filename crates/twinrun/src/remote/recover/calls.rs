//! Ends a recovery with the pause of all services, and the search for half-done atomic calls.

use std::time::Duration;

use twinrun_client::admin::rfc3339;
use twinrun_client::{Client, Error};
use twinrun_keeper::recovery::{CallSearch, Findings, Leaders, Plan};
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::atomic::search::SearchId;

use crate::remote::target::Target;

struct Connection(Client);

impl Leaders for Connection {
    async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
        self.0.admin().ask_past(shard, ask).await.map_err(|error| error.to_string())
    }

    async fn note_loss(&mut self) -> Result<(), String> {
        self.0.admin().note_loss().await.map_err(|error| error.to_string())
    }

    async fn sleep(&mut self, time: Duration) {
        tokio::time::sleep(time).await;
    }
}

/// Whether an earlier recovery has ended without its search.
pub async fn is_search_due(target: &Target, plan: &Plan) -> anyhow::Result<bool> {
    Ok(begin(target.connect(None).await?, plan).is_due().await.map_err(Error::Unavailable)?)
}

pub async fn search(target: &Target, plan: &Plan) -> anyhow::Result<Findings> {
    let client = target.connect(None).await.map_err(unfinished)?;
    Ok(begin(client, plan).run().await.map_err(unfinished)?)
}

fn unfinished(why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!(
        "the shards have leaders, but their work, their feeds and all atomic calls wait until you recover \
         again: {why}"
    ))
}

/// `None` stands for a search that could not be made.
pub fn describe(findings: Option<Findings>) -> String {
    let Some(Findings { half_done, unchecked_through }) = findings else {
        return "Their work waits. Recover again once every shard has a leader.".into();
    };
    let found = match half_done {
        0 => "No atomic call is half done.".into(),
        count => format!("Half-done atomic calls: {count}. See `twinrun sends`."),
    };
    match unchecked_through.map(rfc3339) {
        Some(time) => {
            format!("{found} That leaves out the calls up to {time}, whose history has expired.")
        }
        None => found,
    }
}

fn begin(client: Client, plan: &Plan) -> CallSearch<Connection> {
    CallSearch::new(Connection(client), SearchId(rand::random()), plan.begun_shards)
}
