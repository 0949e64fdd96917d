//! What an operator has said about how long the past is kept.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Every shard stores a copy, and its replicas drop only what their own copy allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Commits older than this are dropped.
    pub history_age: Option<Duration>,
    /// The most bytes of history in one replica of every shard, together and before compression.
    /// Each shard gets an equal share, and drops its oldest commits to stay within it.
    pub history_bytes: Option<u64>,
    /// Replies older than this are dropped. Their keys stay used.
    pub reply_age: Option<Duration>,
    /// How long after an entity's deletion its commits stay whole in the feed, for consumers that lag.
    pub erasure_delay: Duration,
}

impl Default for Retention {
    fn default() -> Self {
        let (history_age, history_bytes, reply_age) = Default::default();
        Self { history_age, history_bytes, reply_age, erasure_delay: Duration::from_secs(10) }
    }
}

impl Retention {
    pub fn check(&self) -> Result<(), &'static str> {
        match (self.history_age, self.reply_age) {
            _ if [self.history_age, self.reply_age].contains(&Some(Duration::ZERO))
                || self.history_bytes == Some(0) =>
            {
                Err("an age or a size must be more than 0")
            }
            (Some(history), Some(replies)) if history < replies => Err(
                "old replies are found through the history, so it must be kept at least as long",
            ),
            _ => Ok(()),
        }
    }
}
