//! What an operator does in the audit, for the stops that the manual lists as limits. Each step needs
//! the very fault that explains the stop. Any other stop must end by itself.

use std::ops::RangeInclusive;
use std::time::Duration;

use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, ParkedSend, ReplicaRole, SendAction, ShardStatus};
use twinrun_proto::request::Purpose;
use twinrun_proto::view::Change;

use crate::{Cluster, Host, Image, marks};

const SECOND: Duration = Duration::from_secs(1);
pub(crate) const FORCED_ELECTION: &str = "a replica stands in a forced election";

/// Terms of one shard that a keeper had seen, and whose elections a fault has taken from its disk.
pub(crate) struct Forgotten {
    keeper: Host,
    shard: ShardId,
    terms: RangeInclusive<u64>,
}

impl Cluster {
    /// Call this once a keeper's disk has taken the place of `taken`.
    pub(crate) fn note_forgotten(&mut self, keeper: Host, taken: &Image) {
        let disk = self.image(keeper);
        for shard in taken.shards() {
            let terms = disk.election_term(shard) + 1..=taken.term(shard);
            self.record.forgotten.push(Forgotten { keeper, shard, terms });
        }
    }

    /// Whether a retry has found no fresh crew since this was last asked.
    pub(crate) fn look_for_stranded_retries(&mut self) -> bool {
        let count = marks::count_of("a retry has no fresh crew");
        std::mem::replace(&mut self.record.stranded_retries, count) < count
    }

    /// Releases one machine that was corrupt, if a retry waits because quarantines have left fewer
    /// than two crews.
    pub(crate) fn follow_runbook_for_quarantines(&mut self) {
        if !self.look_for_stranded_retries() {
            return;
        }
        let view = self.newest_view();
        let is_short =
            view.machines_in_service(|_| true).len() < 2 * usize::from(view.shape.copies);
        let mut corrupt = self.workers.iter().filter(|it| it.was_corrupt).map(|it| &it.node);
        if let Some(node) = corrupt.find(|node| is_short && view.is_quarantined(node.machine_id()))
        {
            tracing::info!("an operator releases a repaired machine");
            self.order(Change::Release { machine: node.machine.clone() });
        }
    }

    /// Raises a tiny quota once the status names the handler to which the coins keep coming back, as such
    /// work can stop although it would end. So does an operator who must see all payouts before a hold ends.
    pub(crate) fn follow_runbook_for_the_quota(&mut self) {
        if self.plan.send_quota.is_default() || self.newest_view().added.send_quota.is_default() {
            return;
        }
        let shards = self.lane_statuses().into_iter().flat_map(|lane| lane.shards);
        let named: Vec<_> = shards.flat_map(|shard| shard.over_quota).collect();
        let is_held = self.newest_view().policy("bank").paused;
        if named.iter().any(|name| name == "pouch/forward" || is_held && name == "service bank") {
            tracing::info!("an operator raises the quota");
            self.order(Change::SetSendQuota(Default::default()));
        }
    }

    /// Discards each outcome handler and repair that corrupt workers have made diverge after an inline
    /// effect of its own, as it can never run again.
    pub(crate) fn follow_runbook_for_stranded_handlers(&mut self) {
        if !self.may_be_stranded("diverged") {
            return;
        }
        for ParkedSend { id, send, reason, .. } in self.parked_sends().unwrap_or_default() {
            let send = send.filter(|it| ["followed", "amended"].contains(&&*it.handler));
            let purpose = send.filter(|_| self.may_be_stranded(&reason)).map(|it| it.purpose);
            let Some(Purpose::Outcome(key) | Purpose::Repair(key)) = purpose else { continue };
            let (Some(AdminAnswer::Refused(_)), Some(AdminAnswer::Effect(effect))) =
                (self.intervene(id, SendAction::Retry), self.effect(key))
            else {
                continue;
            };
            tracing::info!("an operator discards a stranded handler");
            if purpose == Some(Purpose::Repair(key)) {
                self.close(&effect);
            } else {
                self.outside.doubted.insert(key);
            }
            self.intervene(id, SendAction::Discard);
        }
    }

    /// The next step for a shard that cannot tell an old disk from a rehearsal's. The status must have
    /// named, for ten seconds, the keeper that really has the wrong disk.
    pub(crate) fn follow_runbook_for_forks(&mut self) {
        let Some(keeper) = self.record.on_wrong_disk else { return };
        let (advice, mut stopped) = (format!("or {}'s is old", self.name(keeper)), Vec::new());
        for _ in 0..10 {
            stopped = self.lane_statuses().into_iter().flat_map(|lane| lane.shards).collect();
            stopped.retain(|it| {
                matches!(&it.role, ReplicaRole::Recovering(why) if why.contains(&advice))
                    && self.has_lost_witness(it.shard, keeper)
            });
            if stopped.is_empty() {
                return;
            }
            self.run_for(SECOND);
        }
        let disk = self.image(keeper);
        if !std::mem::replace(&mut self.record.has_emptied_disk, true) {
            tracing::info!("an operator empties an old disk");
            self.swap_disk(keeper, self.rejoined_disk());
            return self.restart(keeper);
        }
        for ShardStatus { shard, .. } in stopped {
            if disk.end(shard).1.is_none() && self.may_be_sound_and_empty(keeper, shard) {
                tracing::info!("an operator recovers a shard that has no witness");
                self.recover_without_loss(&[shard]);
            }
        }
    }

    /// Recovers each shard whose two voters have restarted, and whose status has named, for ten seconds, a third
    /// keeper that has no log of it for a known reason.
    pub(crate) fn follow_runbook_for_empty_thirds(&mut self) {
        let mut stopped = Vec::from_iter(self.newest_view().placement.keys().copied());
        for _ in 0..10 {
            stopped.retain(|shard| self.waits_for_empty_third(*shard));
            if stopped.is_empty() {
                return;
            }
            self.run_for(SECOND);
        }
        tracing::info!("an operator vouches for two voters beside an empty disk");
        self.recover_without_loss(&stopped);
    }

    /// Only one disk was harmed, so the audit strikes nothing from its record, and lets no line of a loss pass.
    fn recover_without_loss(&mut self, shards: &[ShardId]) {
        let forced = marks::count_of(FORCED_ELECTION);
        let (was_splitting, count) = (self.is_splitting(), self.shard_count());
        // If that is refused, the audit reports the stop.
        _ = self.recover_shards(shards);
        self.run_for(10 * SECOND);
        self.record.lossless_elections += marks::count_of(FORCED_ELECTION) - forced;
        // An order to split may have waited for the directory.
        self.record.has_vouched_in_split |=
            was_splitting || self.is_splitting() || self.shard_count() > count;
        self.record.vouched_by = Some(self.wall_clock(0));
    }

    /// A parent that is recovered in the middle of a split has the sends of the moving entities parked. It has
    /// lost no commit, so each is owed, and the audit finds any that then runs twice.
    pub(crate) fn follow_runbook_after_recovery(&mut self) {
        if self.record.vouched_by.is_none() {
            return;
        }
        // If it does not end, the audit reports the calls that stay paused.
        _ = self.search_for_half_done_calls();
        if self.record.has_vouched_in_split {
            let mut parked = self.parked_sends().unwrap_or_default();
            let reasons =
                ["its sender may lack", "it may have run already, as the shard that held"];
            parked.retain(|it| reasons.iter().any(|reason| it.reason.starts_with(reason)));
            parked.into_iter().for_each(|it| _ = self.intervene(it.id, SendAction::Retry));
        }
    }

    fn waits_for_empty_third(&mut self, shard: ShardId) -> bool {
        let statuses = self.lane_statuses().into_iter().flat_map(|it| it.shards);
        let mut causes = Vec::new();
        for status in statuses.filter(|it| it.shard == shard) {
            // A voter that has not restarted calls itself a follower, and needs no third log.
            let ReplicaRole::Recovering(why) = status.role else { return false };
            causes.push(why);
        }
        self.keepers.iter().any(|third| {
            let advice = format!("{} has no log to show", self.name(third.host));
            let took_log = |it: &Forgotten| (it.keeper, it.shard) == (third.host, shard);
            // The rows that a split has copied are no log until the child has its charter.
            let disk = self.image(third.host);
            causes.iter().any(|why| why.contains(&advice))
                && disk.last_entry(shard).is_none()
                && !disk.has_store(shard)
                && (self.record.forgotten.iter().any(took_log)
                    || self.record.damaged_disks.contains(&third.host)
                    // A charter names a voter that has saved the fork, and may never reach it.
                    || (shard.0 >= self.plan.shape.shards
                        && shard != ShardId::DIRECTORY
                        && !third.drive.lock().ever_logged.contains(&shard))
                    || self.may_be_sound_and_empty(third.host, shard))
        })
    }

    /// Whether one keeper has an election that no other disk has, and a fault has made `witness`
    /// forget that very election. An empty disk explains a stop only if the holder has restarted since.
    fn has_lost_witness(&self, shard: ShardId, witness: Host) -> bool {
        self.keepers.iter().filter(|holder| holder.host != witness).any(|holder| {
            let found = match self.image(witness).end(shard).1 {
                Some(_) => self.image(holder.host).election_term(shard),
                None => holder.drive.lock().elections_found.get(&shard).copied().unwrap_or(0),
            };
            let mut others = self.keepers.iter().filter(|it| it.host != holder.host);
            let is_it = |it: &Forgotten| {
                (it.keeper, it.shard) == (witness, shard) && it.terms.contains(&found)
            };
            others.all(|it| it.drive.lock().image.election_term(shard) < found)
                && self.record.forgotten.iter().any(is_it)
        })
    }

    /// Whether the shard has never had three voters, or is moving to this keeper or from it.
    fn may_be_sound_and_empty(&self, keeper: Host, shard: ShardId) -> bool {
        self.newest_view().placement.get(&shard).is_some_and(|placement| {
            let mut movers = placement.joining.iter().chain(&placement.leaving);
            !placement.has_started || movers.any(|node| self.world.network.hosts[node] == keeper)
        })
    }
}
