//! Ends a recovery with the search for half-done atomic calls.

use std::time::Duration;

use twinrun_client::admin::rfc3339;
use twinrun_client::{Client, Error};
use twinrun_keeper::recovery::{CallSearch, Findings, Leaders};
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::atomic::search::SearchId;

use crate::remote::target::Target;

struct Connection(Client);

impl Leaders for Connection {
    async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
        self.0.admin().ask_past(shard, ask).await.map_err(|error| error.to_string())
    }

    async fn sleep(&mut self, time: Duration) {
        tokio::time::sleep(time).await;
    }
}

/// Whether an earlier recovery has ended without its search.
pub async fn is_search_due(target: &Target) -> anyhow::Result<bool> {
    Ok(connect(target).await?.is_due().await.map_err(Error::Unavailable)?)
}

pub async fn search(target: &Target) -> anyhow::Result<Findings> {
    let unfinished = |why| {
        Error::Unavailable(format!(
            "the shards serve, but atomic calls wait until you recover again: {why}"
        ))
    };
    let mut search = connect(target).await.map_err(|error| unfinished(error.to_string()))?;
    Ok(search.run().await.map_err(unfinished)?)
}

/// `None` stands for a search that could not be made.
pub fn describe(findings: Option<Findings>) -> String {
    let Some(Findings { half_done, unchecked_through }) = findings else {
        return "Their atomic calls wait. Recover again once every shard serves.".into();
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

async fn connect(target: &Target) -> anyhow::Result<CallSearch<Connection>> {
    Ok(CallSearch::new(Connection(target.connect(None).await?), SearchId(rand::random())))
}
