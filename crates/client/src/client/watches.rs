//! Waits for a shard's next commit, with one call for all the readers that have come as far.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ShardAsk};
use twinrun_proto::commits::{FeedTip, WATCH_TIME};

use crate::calls::Destination;
use crate::{Answer, Client, Patience, Question};

const PATIENCE: Patience = Patience::yielding(WATCH_TIME.saturating_mul(2));

/// Are told whether there may be news.
type Readers = watch::Sender<bool>;

/// The calls that are open.
#[derive(Clone, Default)]
pub(crate) struct Watches(Arc<Mutex<HashMap<(ShardId, FeedTip), Readers>>>);

impl Watches {
    /// Also returns if the shard cannot be asked, so that the reading which follows tells why.
    pub async fn await_news(&self, client: &Client, shard: ShardId, seen: FeedTip) {
        loop {
            let (mut reply, is_first) = {
                let mut open = self.0.lock();
                let is_first = !open.contains_key(&(shard, seen));
                (open.entry((shard, seen)).or_default().subscribe(), is_first)
            };
            if is_first {
                self.ask(client, shard, seen);
            }
            if reply.changed().await.is_err() || *reply.borrow() {
                return;
            }
        }
    }

    fn ask(&self, client: &Client, shard: ShardId, seen: FeedTip) {
        let ask = Box::new(AdminAsk::Shard(shard, ShardAsk::WatchFeed(seen)));
        let (question, open) = (Question::Admin(Destination::Leader(shard), ask), self.0.clone());
        client.with_patience(PATIENCE).submit(question, move |answer| {
            let is_quiet =
                matches!(answer, Ok(Answer::Admin(it)) if matches!(*it, AdminAnswer::FeedNews(false)));
            open.lock().remove(&(shard, seen)).map(|readers| readers.send(!is_quiet));
        });
    }
}
