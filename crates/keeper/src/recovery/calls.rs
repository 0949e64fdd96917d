//! Finds the atomic calls that a recovery has left half done, lists them, and lets calls go on.
//!
//! Every step may be repeated, so a search that was interrupted is simply begun again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::atomic::search::{
    KeptParts, SearchAnswer, SearchAsk, SearchId, SearchStatus, SearchStep,
};
use twinrun_proto::{Sealed, ShardId, Timestamp};

/// Shards are asked one after the other, so a round can miss a call that moves on meanwhile: from its
/// caller's stream to its host, from there to the host's stream, and from that to a part's queue.
const QUIET_ROUNDS: u32 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// About a minute of looking.
const MOST_LOOKS: u32 = 1200;
/// Keeps a list small for one log item, although a call can have 65 parts with long names.
const CALLS_AT_ONCE: usize = 16;

/// How a search reaches the shards' leaders. An error is a text for the operator.
pub trait Leaders {
    fn ask(
        &mut self,
        shard: ShardId,
        ask: ShardAsk,
    ) -> impl Future<Output = Result<AdminAnswer, String>>;
    fn sleep(&mut self, time: Duration) -> impl Future<Output = ()>;
}

pub struct CallSearch<L> {
    leaders: L,
    id: SearchId,
    /// The most that any shard has known of.
    shards: u16,
}

impl<L: Leaders> CallSearch<L> {
    pub fn new(leaders: L, id: SearchId) -> Self {
        Self { leaders, id, shards: 1 }
    }

    /// Whether any shard waits for a search.
    pub async fn is_due(&mut self) -> Result<bool, String> {
        Ok(self.ask_all(None).await?.iter().any(|shard| shard.is_paused))
    }

    /// Returns the calls that are half done.
    pub async fn run(&mut self) -> Result<Vec<KeptParts>, String> {
        let shards = self.ask_all(Some(SearchStep::Pause)).await?;
        let mut half_done = Vec::new();
        if let Some(since) = shards.iter().filter_map(|shard| shard.lost_since).min() {
            self.await_quiet().await?;
            half_done = self.find(since).await?;
        }
        for calls in half_done.chunks(CALLS_AT_ONCE) {
            self.ask_all(Some(SearchStep::List(calls.to_vec()))).await?;
        }
        self.ask_all(Some(SearchStep::Resume)).await?;
        Ok(half_done)
    }

    async fn await_quiet(&mut self) -> Result<(), String> {
        let (mut quiet_rounds, mut looks) = (0, 0);
        while quiet_rounds < QUIET_ROUNDS {
            match self.ask_all(None).await?.iter().position(|shard| !shard.is_quiet) {
                None => quiet_rounds += 1,
                Some(shard) if looks == MOST_LOOKS => {
                    return Err(format!("shard {shard} still has an atomic call under way"));
                }
                Some(_) => {
                    (quiet_rounds, looks) = (0, looks + 1);
                    self.leaders.sleep(LOOK_EVERY).await;
                }
            }
        }
        Ok(())
    }

    /// Always reads on in the history that is furthest behind, so that it holds few whole calls.
    async fn find(&mut self, since: Timestamp) -> Result<Vec<KeptParts>, String> {
        let mut unread: BTreeSet<_> =
            (0..self.shards).map(|it| (since, ShardId(it), None)).collect();
        let mut incomplete = BTreeMap::<_, Vec<_>>::new();
        while let Some((reached, shard, page)) = unread.pop_first() {
            let ask = SearchAsk::Parts { since, page };
            let Some(SearchAnswer::Parts { found, next }) = self.ask(shard, ask).await? else {
                return Err(damaged(shard));
            };
            let reached = found.last().map_or(reached, |last| last.call.decision.at);
            unread.extend(next.map(|next| (reached, shard, Some(next))));
            for KeptParts { call, mut parts } in found {
                parts.extend(incomplete.remove(&call).unwrap_or_default());
                if parts.len() < call.decision.parts as usize {
                    parts.sort();
                    incomplete.insert(call, parts);
                }
            }
        }
        Ok(incomplete.into_iter().map(|(call, parts)| KeptParts { call, parts }).collect())
    }

    /// Has every shard take a step, if one is given, and returns the status of each. Rows only move to
    /// shards with higher numbers, which their parents then know of, so a split cannot hide one.
    async fn ask_all(&mut self, step: Option<SearchStep>) -> Result<Vec<SearchStatus>, String> {
        let mut all = Vec::new();
        while all.len() < self.shards.into() {
            let shard = ShardId(all.len() as u16);
            if let Some(step) = step.clone() {
                self.ask(shard, SearchAsk::Step(self.id, step)).await?;
            }
            let Some(SearchAnswer::Status(status)) = self.ask(shard, SearchAsk::Status).await?
            else {
                return Err(damaged(shard));
            };
            self.shards = self.shards.max(status.shards);
            all.push(status);
        }
        Ok(all)
    }

    /// `None` if the shard has only taken a step, or if its answer is damaged.
    async fn ask(
        &mut self,
        shard: ShardId,
        ask: SearchAsk,
    ) -> Result<Option<SearchAnswer>, String> {
        let answer = self.leaders.ask(shard, ShardAsk::CallSearch(Sealed::new(ask))).await;
        match answer {
            Ok(AdminAnswer::CallSearch(answer)) => Ok(answer.open()),
            Ok(AdminAnswer::Done) => Ok(None),
            Ok(AdminAnswer::Refused(why)) | Err(why) => Err(format!("shard {shard}: {why}")),
            Ok(_) => Err(damaged(shard)),
        }
    }
}

fn damaged(shard: ShardId) -> String {
    format!("an answer of shard {shard} was damaged")
}
