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
use twinrun_proto::slots::SlotRange;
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

/// For each invocation that may be lost, the last commit that was found of it on another entity.
type Sequels = BTreeMap<(Entity, Name), Sequel>;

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
            // An entity that a split is handing over has no owner that could vouch for it.
            let owners = Vec::from_iter(owners(shards, &sequel.origin));
            if owners.is_empty() || owners.iter().any(|it| shards[*it].lost_since.is_some()) {
                sequels.insert((sequel.origin.clone(), sequel.key.clone()), sequel);
            }
        };
        let mut calls = self.find(since, &mut note).await?;
        // History also expires while it is read, so this is asked afterwards.
        let expired = self.ask_all(None).await?.iter().filter_map(|it| it.expired_through).max();
        let [listed, discarded] = self.known_lines().await?;
        sequels.retain(|_, it| !listed.contains(&it.line()) && !discarded.contains(&it.line()));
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
    async fn list_lost(
        &mut self,
        mut sequels: Sequels,
        half_done: &[FoundCall],
    ) -> Result<(), String> {
        for caller in half_done.iter().filter_map(|it| it.kept.call.caller()) {
            if let Caller::Client { key, .. } = caller {
                sequels.remove(&(caller.entity(), key.into()));
            }
        }
        // A shard lists only its own entities' invocations, and a split may take those away at any time.
        let mut before = self.ask_all(None).await?;
        for _ in 0..MOST_LOOKS {
            let mut by_owner = BTreeMap::<_, Vec<_>>::new();
            for sequel in sequels.values() {
                if let Some(owner) = owners(&before, &sequel.origin).last() {
                    by_owner.entry(ShardId(owner as u16)).or_default().push(sequel.clone());
                }
            }
            for (owner, own) in by_owner {
                for some in own.chunks(SEQUELS_AT_ONCE) {
                    let step = SearchStep::ListLost(some.to_vec());
                    self.ask(owner, SearchAsk::Step(self.id, step)).await?;
                }
            }
            let after = self.ask_all(None).await?;
            sequels.retain(|(origin, _), _| {
                let asked = owners(&before, origin).last();
                asked.is_none() || asked != owners(&after, origin).last()
            });
            if sequels.is_empty() {
                return Ok(());
            }
            before = after;
            self.leaders.sleep(LOOK_EVERY).await;
        }
        Err("a split is still handing over its entities".into())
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

/// The shards that have this entity. A recovered parent may still claim those of its child, which comes last.
fn owners(shards: &[SearchStatus], entity: &Entity) -> impl Iterator<Item = usize> {
    let holds = |(owned, roots): (SlotRange, u16)| owned.holds(entity, roots);
    (0..shards.len()).filter(move |it| shards[*it].slots.is_some_and(holds))
}

fn damaged(shard: ShardId) -> String {
    format!("an answer of shard {shard} was damaged")
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    /// Shard 0 has lost an invocation, and hands all its slots over to shard 1.
    struct Splitting {
        /// The questions during which neither has them.
        handover: Range<u32>,
        questions: u32,
        is_listed: bool,
    }

    impl Leaders for &mut Splitting {
        async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
            let ShardAsk::CallSearch(ask) = ask else { unreachable!() };
            self.questions += 1;
            let is_owner = match shard {
                ShardId(0) => self.questions < self.handover.start,
                _ => self.questions >= self.handover.end,
            };
            let answer = match ask.open().unwrap() {
                SearchAsk::Status => SearchAnswer::Status(SearchStatus {
                    is_paused: true,
                    lost_since: Some(Timestamp(1)),
                    expired_through: None,
                    is_quiet: true,
                    shards: 2,
                    slots: is_owner.then_some((SlotRange::whole(ShardId(0)), 1)),
                }),
                SearchAsk::Parts { .. } => {
                    let [origin, entity] =
                        ["account/ann", "account/bob"].map(|it| it.parse().unwrap());
                    let sequels = vec![Sequel { origin, key: "k".into(), entity, version: 1 }];
                    SearchAnswer::Parts { found: Vec::new(), sequels, next: None }
                }
                SearchAsk::Lines => {
                    SearchAnswer::Lines { listed: Vec::new(), discarded: Vec::new() }
                }
                SearchAsk::Step(_, step) => {
                    self.is_listed |= is_owner && matches!(step, SearchStep::ListLost(_));
                    return Ok(AdminAnswer::Done);
                }
            };
            Ok(AdminAnswer::CallSearch(Sealed::new(answer)))
        }

        async fn sleep(&mut self, _: Duration) {}
    }

    #[test]
    fn a_lost_invocation_is_listed_whenever_a_split_moves_its_entity() {
        for handover in (0..40).flat_map(|start| [start..start, start..start + 9]) {
            let mut shards = Splitting { handover, questions: 0, is_listed: false };
            let mut search = CallSearch::new(&mut shards, SearchId(1));
            let ended = pin!(search.run()).poll(&mut Context::from_waker(Waker::noop()));
            assert!(matches!(ended, Poll::Ready(Ok(_))));
            assert!(shards.is_listed, "a handover at {:?} hides it", shards.handover);
        }
    }
}
