//! Finds the atomic calls that a recovery has left half done, and the lost invocations whose sends
//! remain. It lists them, and lets calls go on.
//!
//! Every step may be repeated, so a search that was interrupted is simply begun again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::atomic::search::{
    Caller, FoundCall, SearchAnswer, SearchAsk, SearchId, SearchStatus, SearchStep, Sequel,
};
use twinrun_proto::stream::Epoch;
use twinrun_proto::{Entity, Name, Sealed, ShardId, Timestamp};

use super::tally::Tally;

/// Shards are asked one after the other, so a round can miss a call that moves on meanwhile: from its
/// caller's stream to its host, from there to the host's stream, and from that to a part's queue.
const QUIET_ROUNDS: u32 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// About a minute of looking.
const MOST_LOOKS: u32 = 1200;
/// Keeps a list small for one log item, although a call can have 65 parts with long names.
const CALLS_AT_ONCE: usize = 16;
const SEQUELS_AT_ONCE: usize = 512;

/// By recovered shard: the last commit that was found of each of its invocations on another entity.
type Sequels = BTreeMap<ShardId, BTreeMap<(Entity, Name), Sequel>>;

/// How a search reaches the shards' leaders. An error is a text for the operator.
pub trait Leaders {
    fn ask(
        &mut self,
        shard: ShardId,
        ask: ShardAsk,
    ) -> impl Future<Output = Result<AdminAnswer, String>>;
    fn sleep(&mut self, time: Duration) -> impl Future<Output = ()>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Findings {
    /// Without those whose lines an operator has discarded.
    pub half_done: usize,
    /// The calls up to this time may have lost parts, which cannot be told from those that have expired.
    pub unchecked_through: Option<Timestamp>,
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

    pub async fn run(&mut self) -> Result<Findings, String> {
        let shards = self.ask_all(Some(SearchStep::Pause)).await?;
        let mut findings = Findings::default();
        if let Some(since) = shards.iter().filter_map(|shard| shard.lost_since).min() {
            self.await_quiet().await?;
            findings = self.list(since, &shards).await?;
        }
        self.ask_all(Some(SearchStep::Resume)).await?;
        Ok(findings)
    }

    async fn list(
        &mut self,
        since: Timestamp,
        shards: &[SearchStatus],
    ) -> Result<Findings, String> {
        let mut sequels = Sequels::new();
        let mut note = |sequel: Sequel| {
            let may_have_lost_it = |shard: &SearchStatus| {
                let slots = shard.slots.filter(|_| shard.lost_since.is_some());
                slots.is_some_and(|(owned, roots)| owned.holds(&sequel.origin, roots))
            };
            if let Some(shard) = shards.iter().rposition(may_have_lost_it) {
                let invocation = (sequel.origin.clone(), sequel.key.clone());
                sequels.entry(ShardId(shard as u16)).or_default().insert(invocation, sequel);
            }
        };
        let mut calls = self.find(since, &mut note).await?;
        // History also expires while it is read, so this is asked afterwards.
        let expired = self.ask_all(None).await?.iter().filter_map(|it| it.expired_through).max();
        let [listed, discarded] = self.known_lines().await?;
        for sequels in sequels.values_mut() {
            sequels.retain(|_, it| !listed.contains(&it.line()) && !discarded.contains(&it.line()));
        }
        self.list_lost(sequels, &calls).await?;
        calls.retain(|it| {
            Some(it.kept.call.decision.at) > expired && !discarded.contains(&it.line())
        });
        let half_done = calls.len();
        calls.retain(|it| !listed.contains(&it.line()));
        for calls in calls.chunks(CALLS_AT_ONCE) {
            self.ask_all(Some(SearchStep::ListFound(calls.to_vec()))).await?;
        }
        Ok(Findings { half_done, unchecked_through: expired.filter(|it| *it >= since) })
    }

    /// The lines that are listed, and those that were discarded.
    async fn known_lines(&mut self) -> Result<[BTreeSet<Epoch>; 2], String> {
        let [mut all_listed, mut all_discarded] = [BTreeSet::new(), BTreeSet::new()];
        for shard in (0..self.shards).map(ShardId) {
            let answer = self.ask(shard, SearchAsk::Lines).await?;
            let Some(SearchAnswer::Lines { listed, discarded }) = answer else {
                return Err(damaged(shard));
            };
            all_listed.extend(listed);
            all_discarded.extend(discarded);
        }
        Ok([all_listed, all_discarded])
    }

    /// A half-done call has a line of its own.
    async fn list_lost(&mut self, sequels: Sequels, half_done: &[FoundCall]) -> Result<(), String> {
        for (shard, mut sequels) in sequels {
            for caller in half_done.iter().filter_map(|it| it.kept.call.caller()) {
                if let Caller::Client { key, .. } = caller {
                    sequels.remove(&(caller.entity(), key.into()));
                }
            }
            for some in Vec::from_iter(sequels.into_values()).chunks(SEQUELS_AT_ONCE) {
                self.ask(shard, SearchAsk::Step(self.id, SearchStep::ListLost(some.to_vec())))
                    .await?;
            }
        }
        Ok(())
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
    async fn find(
        &mut self,
        since: Timestamp,
        note: &mut impl FnMut(Sequel),
    ) -> Result<Vec<FoundCall>, String> {
        let mut unread: BTreeSet<_> =
            (0..self.shards).map(|it| (since, ShardId(it), None)).collect();
        let mut tally = Tally::default();
        while let Some((reached, shard, page)) = unread.pop_first() {
            let ask = SearchAsk::Parts { since, page };
            let Some(SearchAnswer::Parts { found, sequels, next }) = self.ask(shard, ask).await?
            else {
                return Err(damaged(shard));
            };
            sequels.into_iter().for_each(&mut *note);
            let reached = found.last().map_or(reached, |last| last.kept.call.decision.at);
            unread.extend(next.map(|next| (reached, shard, Some(next))));
            found.into_iter().for_each(|part| tally.add(part));
        }
        Ok(tally.into_incomplete())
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
