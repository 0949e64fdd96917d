//! A shard loses commits, and an operator recovers it.
//!
//! The record goes on through the recovery. A transfer's debit or credit is taken out of it only if
//! the disks show that it may have been on none but the lost ones, and the cluster no longer has it.
//! A transfer that keeps one half must be listed as a lost send.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tracing::info;
use twinrun_check::{Answer as Noted, Call, Operation};
use twinrun_client::{Error, Patience};
use twinrun_proto::admin::{ParkedSend, SendAction};
use twinrun_proto::commits::Cause;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, Quorum, ShardId};

use crate::audit::unfinished;
use crate::plan::pick;
use crate::workload::{self, Kind, PATIENT};
use crate::{Cluster, Failure, Feature, Host};

const SECOND: Duration = Duration::from_secs(1);
pub(crate) const UNDONE_SPLIT: &str = "may have only one half";

/// What a recovery may lose.
struct Exposure {
    /// The shards whose logs reached further on the lost disks than on any other.
    shards: BTreeSet<ShardId>,
    /// As it was when the disks were lost.
    view: Arc<View>,
    /// Calls sent before this had ended while every keeper ran.
    since: u64,
    /// When the disks were lost.
    until: u64,
}

impl Exposure {
    fn spans(&self, call: &Call) -> bool {
        (self.since..=self.until).contains(&call.sent)
    }

    fn may_lose(&self, call: &Call, account: &str) -> bool {
        let owner = self.view.shard_of(&Cluster::account(account));
        // A split's child takes commits before the view says so.
        let child = self.view.split().filter(|it| it.parent == owner).map(|it| it.child);
        self.spans(call)
            && child.into_iter().chain([owner]).any(|shard| self.shards.contains(&shard))
    }
}

/// A transfer that has only one half, by its payer and its payee.
type Half = [Entity; 2];

fn names(lost_call: &ParkedSend, call: &Call) -> bool {
    lost_call.send.as_ref().is_some_and(|PendingSend { to, cause, .. }| {
        let key = Cause::parse(cause.as_deref().unwrap_or_default(), "").idempotency_key;
        call.key == key && call.account == to.key()
    })
}

/// How many lost sends a line stands for.
pub(crate) fn size_of_range(range: &ParkedSend) -> usize {
    let size = range.reason.split("up to ").nth(1).and_then(|it| it.split(' ').next());
    size.map_or(0, |it| it.parse().expect("a size is a number"))
}

impl Cluster {
    pub fn lose_commits(&mut self) -> Result<(), Failure> {
        // Some work of every kind, none of which may be lost.
        self.fund();
        self.load(20, Duration::ZERO, SECOND / 10);
        self.audit()?;

        let kinds = std::mem::replace(&mut self.plan.kinds, vec![Kind::Transfer]);
        let features = self.plan.features.clone();
        self.plan.features.retain(|it| *it == Feature::Purses);
        self.record.purses.may_be_torn = true;
        let exposure = self.lose_all_disks_but_one();
        self.load(20, Duration::ZERO, 3 * SECOND);
        self.run_for(SECOND);
        let deadline = self.world.now + 120 * SECOND;
        while !self.run_until(SECOND, |it| it.keepers().into_iter().all(|host| it.is_ready(host))) {
            let planned = self.recover_all();
            if self.world.now > deadline {
                let shards = &exposure.shards;
                return Err(unfinished((shards, planned), "a forced recovery does not end"));
            }
        }
        (self.plan.kinds, self.plan.features) = (kinds, features);
        self.record.cut_off_replicas.clear();
        // A surviving leader goes on logging for a moment after the loss.
        let unproven = exposure.since..self.world.now.0;
        // The command may be slow to get to its search, or be interrupted.
        self.run_for(SECOND * (self.plan.seed % 3) as u32);
        self.persist(deadline, Self::search_for_half_done_calls)?;
        self.await_calls();
        // For the sends that were on their way.
        self.run_for(5 * SECOND);
        self.abandon_purses()?;
        self.resolve_parked_sends()?;
        let lost_calls = self.lost_calls()?;
        self.record.note_lost_calls(|call| lost_calls.iter().any(|line| names(line, call)));
        let halves = self.strike_out_losses(&exposure, &lost_calls)?;
        self.expect_revoked_denials(unproven);
        self.discard_lost_calls()?;
        self.discard_lost_sends(&exposure, halves)?;
        self.outwait_doubted_tickets();
        Ok(())
    }

    /// The other keepers of a shard lose their disks while one is behind.
    fn lose_all_disks_but_one(&mut self) -> Exposure {
        let view = self.newest_view();
        let shard = ShardId(self.world.dice.random_range(0..view.slots.count()));
        let replicas = view.placement[&shard].replicas;
        let mut holders = Vec::from_iter(replicas.iter().map(|it| self.world.network.hosts[it]));
        holders.rotate_left(self.world.dice.random_range(0..replicas.len()));
        let (behind, lost) = (holders[0], &holders[1..]);

        let since = self.world.now.0;
        self.load(10, Duration::ZERO, SECOND / 50);
        let head_start = (SECOND / 50).mul_f32(self.world.dice.random());
        self.run_for(head_start);
        match self.plan.loses_split {
            true => self.split_without(shard, behind),
            false => self.cut_power(behind),
        }
        self.load(40, Duration::ZERO, SECOND / 5);
        let lag = SECOND.mul_f32(pick(&mut self.world.dice, &[0.1, 0.3, 1.0]));
        self.run_for(lag);
        self.leave_consumers(shard);

        info!("fault: a shard loses commits");
        let empty = self.disk_after_loss(holders.len());
        if self.plan.loses_split {
            self.cut_power(behind);
            self.world.network.tampering = None;
        }
        let view = self.newest_view();
        let shards = view.shards().chain([ShardId::DIRECTORY]);
        let shards = shards.filter(|it| self.is_exposed(*it, lost)).collect();
        let exposure = Exposure { shards, view, since, until: self.world.now.0 };
        lost.iter().for_each(|keeper| self.swap_disk(*keeper, empty.clone()));
        holders.into_iter().for_each(|keeper| self.restart(keeper));
        exposure
    }

    /// The keeper misses the parent's part of a split under load, and gets the child's.
    fn split_without(&mut self, shard: ShardId, keeper: Host) {
        let slots = self.newest_view().slots.clone();
        let owned = slots.range_of(shard).expect("it is in the map");
        self.withhold_log(shard, keeper);
        self.record.cut_off_replicas.insert((shard, keeper), owned);
        self.load(40, Duration::ZERO, SECOND / 5);
        self.run_for(SECOND / 10);
        self.split(shard, owned.middle());
        self.run_until(5 * SECOND, |it| it.shard_count() > slots.count());
        self.run_for(SECOND);
    }

    /// A commit is on a majority of disks, so it is lost only if all of those are. A log keeps none without a store.
    fn is_exposed(&self, shard: ShardId, lost: &[Host]) -> bool {
        let mut others = self.keepers().into_iter().filter(|it| !lost.contains(it));
        let has_store = others.clone().any(|it| self.image(it).has_store(shard));
        let holds = |keeper| self.image(keeper).end(shard).1.is_some();
        let last = |keeper| self.image(keeper).last_entry(shard);
        let majority = Quorum::of(lost.len() + 1).majority();
        let mut ends = Vec::from_iter(lost.iter().copied().map(last));
        ends.sort_unstable();
        let shared = ends[lost.len() - majority];
        let is_kept = has_store && others.any(|it| shared.is_some() && last(it) >= shared);
        lost.iter().copied().filter(|it| holds(*it)).count() >= majority && !is_kept
    }

    /// A recovered parent has the sends parked that its child may have run, or may never have made.
    /// The histories show which of them are still owed.
    fn resolve_parked_sends(&mut self) -> Result<(), Failure> {
        if crate::marks::count_of("a send is parked") == 0 {
            return Ok(());
        }
        let listed = self.parked_sends().ok_or_else(|| unfinished((), "a list is not answered"))?;
        for ParkedSend { id, send, reason, .. } in listed {
            let Some(PendingSend { from, to, cause: Some(cause), .. }) = send else { continue };
            let key = Cause::parse(&cause, "").idempotency_key;
            let is_owed = if reason.starts_with("it may have run already") {
                self.credits(to.key(), key)? == 0
            } else if reason.starts_with("its sender may lack") {
                self.commits_under(from, key, |handler| handler != "credit")? > 0
                    && self.credits(to.key(), key)? == 0
            } else {
                continue;
            };
            self.intervene(id, if is_owed { SendAction::Retry } else { SendAction::Discard });
            self.run_for(SECOND);
        }
        Ok(())
    }

    fn lost_calls(&mut self) -> Result<Vec<ParkedSend>, Failure> {
        let mut listed =
            self.parked_sends().ok_or_else(|| unfinished((), "a list is not answered"))?;
        listed.retain(|it| it.send.as_ref().is_some_and(|line| line.handler == "(lost call)"));
        Ok(listed)
    }

    /// Takes the lost transfers that are listed by name off the list. Each must really have lost its debit.
    fn discard_lost_calls(&mut self) -> Result<(), Failure> {
        for line @ ParkedSend { id, reason, .. } in &self.lost_calls()? {
            if !self.record.history.lost_debits.iter().any(|call| names(line, call)) {
                return Err(Failure::new("Losses", format!("there is no such loss as: {reason}")));
            }
            info!("a lost call is listed");
            self.intervene(*id, SendAction::Discard);
        }
        Ok(())
    }

    /// The audit finds any other loss, as the record still has it.
    fn strike_out_losses(
        &mut self,
        exposure: &Exposure,
        lost_calls: &[ParkedSend],
    ) -> Result<Vec<Half>, Failure> {
        let mut halves = Vec::new();
        for nth in 0..self.record.history.calls.len() {
            let call = self.record.history.calls[nth].clone();
            let Operation::Transfer { to, .. } = &call.operation else { continue };
            let accounts = [&call.account, to];
            let [may_lose_debit, may_lose_credit] = accounts.map(|it| exposure.may_lose(&call, it));
            let half = accounts.map(|account| Self::account(account));
            if !may_lose_debit && !may_lose_credit {
                continue;
            }
            let outcome = match lost_calls.iter().any(|line| names(line, &call)) {
                true => self.recall_lost(&call).map(|()| Noted::Unknown)?,
                false => self.recall(&call)?,
            };
            let credits = self.credits(to, &call.key)?;
            let history = &mut self.record.history;
            match (&mut history.calls[nth].answer, &outcome) {
                // Its credit may have been lost, and delivered again.
                (Noted::Committed { commit, delivered }, Noted::Committed { commit: kept, .. })
                    if commit == kept =>
                {
                    *delivered &= !may_lose_credit;
                }
                (answer, _) if may_lose_debit && answer.is_final() && *answer != outcome => {
                    info!("a recovery has lost an outcome");
                    *answer = Noted::Unknown;
                }
                _ => {}
            }
            let debits = usize::from(matches!(outcome, Noted::Committed { .. }));
            if may_lose_debit && credits > debits {
                info!("a recovery has lost a debit, and kept its credit");
                history.lost_debits.push(call);
            } else if may_lose_credit && credits < debits {
                info!("a recovery has lost a credit, and kept its debit");
                history.lost_credits.push((call.account, call.key));
            } else {
                continue;
            }
            halves.push(half);
        }
        Ok(halves)
    }

    /// A transfer that was declined in the unproven end of a log has expired, if its shard has lost most of its
    /// disks. So may any of that time and shard which has no outcome, and the audit holds the books to having
    /// no commit of it.
    fn expect_revoked_denials(&mut self, time: std::ops::Range<u64>) {
        let may_be_revoked = |call: &&Call| {
            let is_revoking = |shard| self.record.revoking_shards.contains(&shard);
            time.contains(&call.sent)
                && self.owners_of(&Self::account(&call.account)).any(is_revoking)
        };
        let calls = &self.record.history.calls;
        let mut keys =
            BTreeSet::from_iter(calls.iter().filter(may_be_revoked).map(|it| it.key.clone()));
        calls.iter().filter(|it| it.answer.is_final()).for_each(|it| _ = keys.remove(&it.key));
        self.record.note_lost_calls(|call| keys.contains(&call.key));
    }

    fn recall(&mut self, call: &Call) -> Result<Noted, Failure> {
        self.submit(Duration::ZERO, workload::recall(call, PATIENT));
        self.await_calls();
        match &self.record.history.calls.last().expect("it has ended").answer {
            Noted::Unknown | Noted::NotRun => Err(unfinished(call, "a recall is not answered")),
            answer => Ok(answer.clone()),
        }
    }

    /// A key that is listed as lost has no outcome, and must not be called unused either.
    fn recall_lost(&mut self, call: &Call) -> Result<(), Failure> {
        let (patience, deadline) =
            (Patience::yielding(PATIENT.wait), self.world.now + PATIENT.wait);
        while self.world.now < deadline {
            match self.ask(patience, [workload::recall(call, patience).question]).remove(0) {
                Err(Error::KeyExpired) => return Ok(()),
                Err(Error::Unavailable(_) | Error::Overloaded) => self.run_for(SECOND / 10),
                other => {
                    return Err(Failure::new(
                        "Losses",
                        format!("the lost {call:?} is recalled as {other:?}"),
                    ));
                }
            }
        }
        Err(unfinished(call, "a recall is not answered"))
    }

    /// How often this account has been credited by the transfer with this key.
    fn credits(&mut self, account: &str, key: &str) -> Result<usize, Failure> {
        self.commits_under(Self::account(account), key, |handler| handler == "credit")
    }

    fn commits_under(
        &mut self,
        entity: Entity,
        key: &str,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<usize, Failure> {
        // During a split's handover, the view may name a shard that no longer has the entity.
        let commits = self.history_of(entity.clone()).or_else(|_| {
            self.run_for(SECOND);
            self.history_of(entity)
        })?;
        let causes = commits.iter().filter(|it| is_wanted(&it.handler)).flat_map(|it| &it.cause);
        Ok(causes.filter(|cause| cause.lines().any(|part| part == key)).count())
    }

    /// The audit lets no range of lost sends pass, so one that is listed later fails it.
    fn discard_lost_sends(
        &mut self,
        exposure: &Exposure,
        mut halves: Vec<Half>,
    ) -> Result<(), Failure> {
        let listed = self.parked_sends().ok_or_else(|| unfinished((), "a list is not answered"))?;
        let is_kept = |entity| listed.iter().any(|line| self.is_kept_under(line, entity));
        halves = halves.iter().filter(|half| !half.iter().any(is_kept)).cloned().collect();
        // Shards may split before the loss is listed.
        let view = self.newest_view();
        for range in listed.into_iter().filter(|it| it.send.is_none()) {
            let (from, to) = (range.id.stream.from, range.id.stream.to);
            let is_of_split = range.reason.contains(UNDONE_SPLIT);
            let is_senders = range.reason.contains("which then lost")
                || range.reason.starts_with(&format!("shard {from} lost"));
            let loser = if is_senders { from } else { to };
            if !exposure.shards.contains(&loser) || is_of_split && !self.has_undone_split(loser) {
                return Err(Failure::new(
                    "Losses",
                    format!("{loser} had no such loss as {range:?}"),
                ));
            }
            let size = size_of_range(&range);
            let families = [from, to].map(|shard| self.root_of(shard));
            let is_in_range = |half: &mut Half| {
                half.each_ref().map(|it| self.root_of(view.shard_of(it))) == families
            };
            halves.extract_if(.., is_in_range).take(size).for_each(drop);
            self.intervene(range.id, SendAction::Discard);
        }
        match halves.is_empty() {
            true => Ok(()),
            false => Err(Failure::new("Losses", format!("lost sends are not listed: {halves:?}"))),
        }
    }
}
