//! Finds the atomic calls that a recovery has left half done, and the lost invocations whose sends
//! remain. It lists them, and lets calls go on.
//!
//! Every step may be repeated, so a search that was interrupted is simply begun again.
//!
//! Only an entity's owner speaks for it. After a recovery has undone a split, the parent may have commits
//! that its child never had, and the child may have commits in inherited pages that the parent has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::atomic::search::{
    FoundCall, SearchAnswer, SearchAsk, SearchId, SearchStatus, SearchStep, Sequel,
};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::Epoch;
use twinrun_proto::{Entity, Name, Sealed, ShardId, Timestamp};

use super::tally::Tally;

/// Shards are asked one after the other, so a round can miss a call that moves on meanwhile: from its
/// caller's stream to its host, from there to the host's stream, and from that to a part's queue.
const QUIET_ROUNDS: u32 = 4;
/// The same goes for a send that bounces: from a queue to a stream, and from that to its sender's queue.
const SEND_ROUNDS: u32 = 3;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// About a minute of looking.
const MOST_LOOKS: u32 = 1200;
/// Keeps a list small for one log item, although a call can have 65 parts with long names.
const CALLS_AT_ONCE: usize = 16;
const SEQUELS_AT_ONCE: usize = 512;

/// For each invocation that may be lost, the latest sequel that was found of it.
type Sequels = BTreeMap<(Entity, Name), Sequel>;

/// How a search reaches the shards' leaders. An error is a text for the operator.
pub trait Leaders {
    fn ask(
        &mut self,
        shard: ShardId,
        ask: ShardAsk,
    ) -> impl Future<Output = Result<AdminAnswer, String>>;
    /// Orders [`Change::NoteLoss`](twinrun_proto::view::Change), and waits until every shard has logged it.
    fn note_loss(&mut self) -> impl Future<Output = Result<(), String>>;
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
    /// `shards` counts those that are known to run. No other shard may know of a recovered child yet.
    pub fn new(leaders: L, id: SearchId, shards: u16) -> Self {
        Self { leaders, id, shards: shards.max(1) }
    }

    /// Whether any shard waits for a search.
    pub async fn is_due(&mut self) -> Result<bool, String> {
        Ok(self.ask_all(None).await?.iter().any(|shard| shard.is_paused))
    }

    /// It begins again whenever a split moves slots meanwhile.
    pub async fn run(&mut self) -> Result<Findings, String> {
        // The first step lets a recovered shard run its work, which can lead to an effect on any shard.
        self.leaders.note_loss().await?;
        let findings = loop {
            let shards = self.ask_all(Some(SearchStep::Pause)).await?;
            if shards.iter().all(|shard| shard.lost_since.is_none()) {
                break Findings::default();
            }
            if let Some(shards) = self.await_rest(shards.len()).await?
                && let Some(findings) = self.list(&shards).await?
            {
                break findings;
            }
        };
        self.ask_all(Some(SearchStep::Resume)).await?;
        Ok(findings)
    }

    /// `None` if the shards have not stayed as they were.
    async fn list(&mut self, shards: &[SearchStatus]) -> Result<Option<Findings>, String> {
        let since = shards.iter().filter_map(|shard| shard.lost_since).min().unwrap_or_default();
        let mut sequels = Sequels::new();
        let mut note = |sequel: Sequel| {
            let name = (sequel.origin.clone(), sequel.key.clone());
            if shards.iter().any(|it| it.lost_since.is_some() && owns(it, &sequel.origin))
                && sequels.get(&name).is_none_or(|earlier| earlier.at <= sequel.at)
            {
                sequels.insert(name, sequel);
            }
        };
        // A send that leaves its queue meanwhile is then found in its history.
        for _ in 0..SEND_ROUNDS {
            self.find_sends(since, &mut note).await?;
        }
        let mut calls = self.find(since, shards, &mut note).await?;
        // History also expires while it is read, so this is asked afterwards.
        let Some(later) = self.ask_if_unchanged(shards).await? else { return Ok(None) };
        let expired = later.iter().filter_map(|it| it.expired_through).max();
        let [listed, discarded] = self.known_lines().await?;
        calls.retain(|it| {
            Some(it.kept.call.decision.at) > expired && !discarded.contains(&it.line())
        });
        let half_done = calls.len();
        calls.retain(|it| !listed.contains(&it.line()));
        for calls in calls.chunks(CALLS_AT_ONCE) {
            self.ask_all(Some(SearchStep::ListFound(calls.to_vec()))).await?;
        }
        // These come second, as a caller that has a line already gets none as lost.
        sequels.retain(|_, it| !discarded.contains(&it.line()));
        self.list_lost(sequels, shards).await?;
        let findings = Findings { half_done, unchecked_through: expired.filter(|it| *it >= since) };
        Ok(self.ask_if_unchanged(shards).await?.map(|_| findings))
    }

    /// The status of each shard, unless any has other slots than before.
    async fn ask_if_unchanged(
        &mut self,
        before: &[SearchStatus],
    ) -> Result<Option<Vec<SearchStatus>>, String> {
        let slots = |shards: &[SearchStatus]| {
            Vec::from_iter(shards.iter().enumerate().filter_map(|(nth, it)| Some((nth, it.slots?))))
        };
        Ok(Some(self.ask_all(None).await?).filter(|now| slots(now) == slots(before)))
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

    async fn list_lost(&mut self, sequels: Sequels, shards: &[SearchStatus]) -> Result<(), String> {
        for (shard, status) in (0..).map(ShardId).zip(shards) {
            let own = sequels.values().filter(|it| owns(status, &it.origin));
            for some in Vec::from_iter(own.cloned()).chunks(SEQUELS_AT_ONCE) {
                let step = SearchStep::ListLost(some.to_vec());
                self.ask(shard, SearchAsk::Step(self.id, step)).await?;
            }
        }
        Ok(())
    }

    /// Waits until no atomic call is under way and each slot has one owner. `None` if there are more shards
    /// by then than were paused.
    async fn await_rest(&mut self, paused: usize) -> Result<Option<Vec<SearchStatus>>, String> {
        let (mut quiet_rounds, mut looks) = (0, 0);
        loop {
            let shards = self.ask_all(None).await?;
            let busy = (0..).map(ShardId).zip(&shards).filter(|(_, status)| !status.is_quiet);
            let busy = Vec::from_iter(busy.map(|(shard, _)| shard));
            let why = if shards.len() > paused {
                return Ok(None);
            } else if !has_each_slot_one_owner(&shards) {
                "a split is still handing over its entities".into()
            } else if let Some(shard) = busy.first() {
                // Each may be holding back the very work that it or another shard waits for.
                for shard in &busy {
                    self.ask(*shard, SearchAsk::Step(self.id, SearchStep::ConfirmSlots)).await?;
                }
                format!("shard {shard} still has an atomic call or a salvage under way")
            } else if quiet_rounds + 1 == QUIET_ROUNDS {
                return Ok(Some(shards));
            } else {
                quiet_rounds += 1;
                continue;
            };
            if looks == MOST_LOOKS {
                return Err(why);
            }
            (quiet_rounds, looks) = (0, looks + 1);
            self.leaders.sleep(LOOK_EVERY).await;
        }
    }

    async fn find_sends(
        &mut self,
        since: Timestamp,
        note: &mut impl FnMut(Sequel),
    ) -> Result<(), String> {
        for shard in (0..self.shards).map(ShardId) {
            let mut unread = Some(Default::default());
            while let Some(after) = unread {
                let answer = self.ask(shard, SearchAsk::Sends { since, after }).await?;
                let Some(SearchAnswer::Sends { sequels, next }) = answer else {
                    return Err(damaged(shard));
                };
                sequels.into_iter().for_each(&mut *note);
                unread = next;
            }
        }
        Ok(())
    }

    /// Always reads on in the history that is furthest behind, so that it holds few whole calls.
    async fn find(
        &mut self,
        since: Timestamp,
        shards: &[SearchStatus],
        note: &mut impl FnMut(Sequel),
    ) -> Result<Vec<FoundCall>, String> {
        let status = |shard: ShardId| &shards[usize::from(shard.0)];
        let mut unread = BTreeSet::new();
        for shard in (0..shards.len() as u16).map(ShardId).filter(|it| status(*it).slots.is_some())
        {
            let origins = std::iter::successors(Some(shard), |it| status(*it).parent);
            unread.extend(origins.map(|origin| (since, shard, origin, None)));
        }
        let mut tally = Tally::default();
        while let Some((reached, shard, origin, page)) = unread.pop_first() {
            let ask = SearchAsk::Parts { origin, since, page };
            let Some(SearchAnswer::Parts { found, sequels, next }) = self.ask(shard, ask).await?
            else {
                return Err(damaged(shard));
            };
            let is_own = |entity: &Entity| owns(status(shard), entity);
            sequels.into_iter().filter(|it| is_own(&it.entity)).for_each(&mut *note);
            let reached = found.last().map_or(reached, |last| last.kept.call.decision.at);
            unread.extend(next.map(|next| (reached, shard, origin, Some(next))));
            let own = found.into_iter().filter(|it| it.kept.parts.iter().all(|it| is_own(&it.0)));
            own.for_each(|part| tally.add(part));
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

fn owns(shard: &SearchStatus, entity: &Entity) -> bool {
    shard.slots.is_some_and(|(owned, roots)| owned.holds(entity, roots))
}

/// During a handover some have none, and a recovered parent may still claim those of its child.
fn has_each_slot_one_owner(shards: &[SearchStatus]) -> bool {
    let in_root = u64::from(SlotRange::whole(ShardId(0)).count());
    let start = |it: &SlotRange| u64::from(it.root.0) * in_root + u64::from(it.first);
    let mut owned = Vec::from_iter(shards.iter().flat_map(|it| it.slots));
    owned.sort_by_key(|(it, _)| start(it));
    let end = (owned.iter())
        .try_fold(0, |end, (it, _)| (start(it) == end).then(|| end + u64::from(it.count())));
    owned.first().is_some_and(|(_, roots)| end == Some(u64::from(*roots) * in_root))
}

fn damaged(shard: ShardId) -> String {
    format!("an answer of shard {shard} was damaged")
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use twinrun_proto::atomic::search::{Call, Decision, KeptParts};

    use super::*;

    fn recovered() -> SearchStatus {
        SearchStatus {
            is_paused: true,
            lost_since: Some(Timestamp(1)),
            expired_through: None,
            is_quiet: true,
            shards: 2,
            slots: None,
            parent: None,
        }
    }

    /// Shard 0 has lost an invocation and half a call, and hands all its slots over to shard 1.
    #[derive(Default)]
    struct Splitting {
        /// The questions during which neither has them.
        handover: Range<u32>,
        questions: u32,
        is_held: bool,
        is_lost_listed: bool,
        is_half_done_listed: bool,
    }

    impl Leaders for &mut Splitting {
        async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
            let ShardAsk::CallSearch(ask) = ask else { unreachable!() };
            assert!(self.is_held, "the search begins before the services are paused");
            self.questions += 1;
            let is_owner = match shard {
                ShardId(0) => self.questions < self.handover.start,
                _ => self.questions >= self.handover.end,
            };
            let at = Timestamp(1);
            let answer = match ask.open().unwrap() {
                SearchAsk::Status => SearchAnswer::Status(SearchStatus {
                    slots: is_owner.then_some((SlotRange::whole(ShardId(0)), 1)),
                    parent: shard.0.checked_sub(1).map(ShardId),
                    ..recovered()
                }),
                SearchAsk::Parts { origin: ShardId(0), .. } => {
                    let [origin, entity]: [Entity; 2] =
                        ["account/ann", "account/bob"].map(|it| it.parse().unwrap());
                    let call =
                        Call { decision: Decision { at, parts: 2, send: None }, cause: None };
                    let kept = KeptParts { call, parts: vec![(entity.clone(), 2)] };
                    let sequel = Sequel { origin, key: "k".into(), at, entity, version: Some(1) };
                    let found = vec![FoundCall::new(None, kept)];
                    SearchAnswer::Parts { found, sequels: vec![sequel], next: None }
                }
                SearchAsk::Parts { .. } => {
                    SearchAnswer::Parts { found: Vec::new(), sequels: Vec::new(), next: None }
                }
                SearchAsk::Sends { .. } => SearchAnswer::Sends { sequels: Vec::new(), next: None },
                SearchAsk::PartsOfEarlierRelease { .. } => panic!("it is never asked"),
                SearchAsk::Lines => {
                    SearchAnswer::Lines { listed: Vec::new(), discarded: Vec::new() }
                }
                SearchAsk::Step(_, step) => {
                    self.is_lost_listed |= is_owner && matches!(step, SearchStep::ListLost(_));
                    self.is_half_done_listed |=
                        is_owner && matches!(step, SearchStep::ListFound(_));
                    return Ok(AdminAnswer::Done);
                }
            };
            Ok(AdminAnswer::CallSearch(Sealed::new(answer)))
        }

        async fn note_loss(&mut self) -> Result<(), String> {
            self.is_held = true;
            Ok(())
        }

        async fn sleep(&mut self, _: Duration) {}
    }

    #[test]
    fn lost_and_half_done_calls_are_listed_whenever_a_split_moves_their_entities() {
        for handover in (0..60).flat_map(|start| [start..start, start..start + 9]) {
            let mut shards = Splitting { handover: handover.clone(), ..Splitting::default() };
            let mut search = CallSearch::new(&mut shards, SearchId(1), 1);
            let ended = pin!(search.run()).poll(&mut Context::from_waker(Waker::noop()));
            assert!(matches!(ended, Poll::Ready(Ok(_))));
            assert!(shards.is_lost_listed, "a handover at {handover:?} hides the lost call");
            assert!(shards.is_half_done_listed, "a handover at {handover:?} hides the half");
        }
    }

    /// Shard 0 waits for work that shard 1 holds back until its slots are confirmed.
    #[derive(Default)]
    struct HoldingBack {
        is_confirmed: bool,
    }

    impl Leaders for HoldingBack {
        async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
            let ShardAsk::CallSearch(ask) = ask else { unreachable!() };
            if let Some(SearchAsk::Step(_, step)) = ask.open() {
                self.is_confirmed |= (shard, step) == (ShardId(1), SearchStep::ConfirmSlots);
                return Ok(AdminAnswer::Done);
            }
            let status = SearchStatus {
                is_quiet: self.is_confirmed,
                slots: Some((SlotRange::whole(shard), 2)),
                ..recovered()
            };
            Ok(AdminAnswer::CallSearch(Sealed::new(SearchAnswer::Status(status))))
        }

        async fn note_loss(&mut self) -> Result<(), String> {
            Ok(())
        }

        async fn sleep(&mut self, _: Duration) {}
    }

    #[test]
    fn a_shard_that_waits_for_a_later_one_does_not_keep_that_from_running() {
        let mut search = CallSearch::new(HoldingBack::default(), SearchId(1), 2);
        let ended = pin!(search.await_rest(2)).poll(&mut Context::from_waker(Waker::noop()));
        assert!(matches!(ended, Poll::Ready(Ok(Some(_)))), "{ended:?}");
    }
}
