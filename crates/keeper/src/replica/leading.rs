//! What a replica does only while it leads: it logs what its leader has gathered, and proves entries.

use rand::Rng;
use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Agreement, EntryProof};
use twinrun_proto::stream::Epoch;
use twinrun_scheduler::Scheduler;
use twinrun_shard::Applied;

use super::Replica;
use super::entries::total;
use super::local::Local;
use crate::env::Env;
use crate::leader::{Leader, Proofs, Suspensions};
use crate::out::Out;

/// A replica that has been elected is about to take office.
pub(super) struct Succession {
    term: u64,
    /// What it has read for that so far.
    suspensions: Suspensions,
    /// Whether its first entry will act on a forced recovery. That entry's time ends the lost time, and
    /// if one slow clock gave it, the timers that had fired in the lost commits would pay again.
    ends_lost_time: bool,
}

impl Replica {
    pub(super) fn can_succeed(&self, env: &Env) -> bool {
        self.succession.as_ref().is_some_and(|it| !it.ends_lost_time || env.agreed_time().is_some())
            && self.archive_wait(env).is_none()
    }

    /// As the leader, logs all that has gathered.
    pub(super) fn propose(
        &mut self,
        env: &Env,
        out: &mut Out,
        scheduler: &mut Scheduler,
    ) -> Result<(), Damaged> {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        leader.has_unapplied_entries = self.state.applied() < self.replicator.log().last().index;
        leader.poll(env, scheduler, &mut self.state.tables, out)?;
        if leader.is_busy() {
            self.replicator.note_busy(env.now.moment);
        }
        // What is left was put off or undone, and would be out of step with the log.
        self.state.proposed.clear();
        for (mut entry, size) in leader.take_entries() {
            entry.at = env.wall();
            entry.version = env.config.versions.nearest(env.view.protocol);
            let agreement = self.state.head().agreement();
            let write = |data: &mut _| self.state.proposed.push_back(entry.encode_into(data));
            self.replicator.propose(agreement, size, write);
        }
        Ok(())
    }

    /// A leader makes way if it has logged void items, or if a split has changed its slots.
    pub(super) fn review_leader(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
        voided: u64,
    ) -> Result<(), Damaged> {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        if voided > 0 {
            out.counters.voided += voided;
            local.fitness.blame_self(env.now.moment);
        } else if !leader.is_outdated(&mut self.state.tables)? {
            return Ok(());
        }
        self.replicate(env, local, out, |it, _, _| it.relinquish());
        Ok(())
    }

    /// As the leader, moves each entry that enough voters vouch for from the overlay to the store, and
    /// has the [`Leader`] send its results. Followers learn of that proof from a later entry.
    pub(super) fn prove(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        while let Some(proof) = self.replicator.prove_next()? {
            let index = proof.place.index;
            let ours = &self.state.pending[(index - self.state.head().index() - 1) as usize];
            let (proven, digest) = (EntryProof { proof, total: total(ours) }, ours.digest());
            let agreed = self.state.agree(Agreement { digest, proof: proven.of(digest) })?;
            let Applied { statements, seals, notes, .. } =
                agreed.ok_or_else(|| Damaged(format!("entry {index} has changed in memory")))?;
            self.replicator.note_committed(index);
            let tables = &mut self.state.tables;
            match &mut self.leader {
                Some(leader) => {
                    let proofs = Proofs { statements, seals, proof: proven, notes };
                    leader.act_on(env, proofs, tables, out)?;
                }
                // An entry of this term is proven, so the store holds all that was ever committed.
                None if self.replicator.may_propose() && self.succession.is_none() => {
                    let (term, suspensions) = (proof.place.term, Suspensions::new(tables)?);
                    let ends_lost_time = self.shard != ShardId::DIRECTORY
                        && tables.has_new_recovery(self.replicator.lineage().recoveries())?;
                    self.succession =
                        Some(Box::new(Succession { term, suspensions, ends_lost_time }));
                    // Otherwise it is left to the start of the next pass, which logs that entry at once.
                    if !ends_lost_time {
                        self.succeed(env, local, out)?;
                    } else if env.agreed_time().is_none() {
                        tracing::warn!(shard = %self.shard, "a recovery waits for two machines to agree on the time");
                    }
                }
                None => {}
            }
        }
        self.count_endings(out);
        Ok(())
    }

    /// Reads a portion of what the next [`Leader`] needs, and has it take office after the last.
    pub(super) fn succeed(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let can_go_on = self.can_succeed(env);
        let Some(mut succession) = self.succession.take_if(|_| can_go_on) else {
            return Ok(());
        };
        let is_unchecked = self.has_unchecked_start();
        let tables = &mut self.state.tables;
        if succession.suspensions.read_portion(env, tables)? {
            let Succession { term, suspensions, .. } = *succession;
            let epoch = Epoch(local.rng.random_range(1..=u64::MAX));
            let mut leader =
                Leader::take_office(env, self.shard, term, epoch, suspensions, tables, out)?;
            if let Some(search) = self.upkeep.purge.paused_search.take() {
                leader.resume_search(search, tables)?;
            }
            leader.record_interruptions(env, self.recovered_by.take(), tables)?;
            let recoveries = self.replicator.lineage().recoveries();
            let proven = self.proven_before_recovery.take();
            let leader = self.leader.insert(Box::new(leader));
            leader.note_recoveries(env, recoveries, proven, tables)?;
            leader.log_doubts(env, is_unchecked, tables)?;
            self.state.note_leading(term);
        } else {
            self.succession = Some(succession);
        }
        Ok(())
    }
}
