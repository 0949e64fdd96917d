//! How a replica gets a whole store, from a peer or from its parent, and gives out copies of its own.

use rand::Rng;
use twinrun_proto::disk::{Damaged, Store};
use twinrun_proto::{Moment, NodeId};
use twinrun_replication::Checkpoint;
use twinrun_shard::Head;

use super::export::{Export, Feed};
use super::import::{Import, Snapshot};
use super::split_upkeep::SplitUpkeep;
use super::timing::{CURED_AFTER, REBUILD};
use super::unstarted::Start;
use super::upkeep::Upkeep;
use super::{Local, Replica, new_state, send};
use crate::env::Env;
use crate::out::Out;
use crate::peer::{Pull, ReplicaMessage};

impl Replica {
    /// A copy of the store as it is now, if this replica leads and takes requests.
    pub fn export_if_leading(&mut self, now: Moment) -> Option<Export> {
        self.leader.as_ref()?;
        self.export(0, now)
    }

    /// The store is wrong. It is replaced with one that two other replicas agreed on.
    pub fn rebuild(&mut self, env: &Env, local: &mut Local, out: &mut Out, damage: &Damaged) {
        tracing::error!(shard = %self.shard, %damage, "a replica rebuilds its store");
        out.counters.rebuilds += 1;
        local.fitness.blame_self(env.now.moment);
        self.discard_store();
        self.start_over(env, local, out);
    }

    /// As a split's child. Returns whether it can now take part in its group.
    #[cold]
    pub(super) fn try_to_start(&mut self, env: &Env, local: &mut Local, out: &mut Out) -> bool {
        self.submit(env, local);
        let is_sound = self.unsynced.is_empty() && !self.replicator.abstains();
        let me = is_sound.then(|| self.replicator.me());
        let Some(start) = self.unstarted.as_mut().and_then(|it| it.poll(env, local, out, me))
        else {
            return false;
        };
        self.unstarted = None;
        if let Start::Chartered { head, membership, store } = start {
            let has_fork = store.is_some();
            tracing::info!(shard = %self.shard, has_fork, "a split's child starts");
            match store {
                Some(store) => self.replace_store(env, local, store, head),
                None => self.discard_store(),
            }
            self.replicate(env, local, out, |it, host, _| it.begin_by_charter(host, membership));
        }
        true
    }

    pub(super) fn handle_pull(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
        from: NodeId,
        pull: Pull,
    ) {
        let feed = self.feeds.get_mut(&from).filter(|feed| feed.session() == pull.session);
        if let Some(feed) = feed {
            feed.note_pull(env.now.moment, pull.chunk);
        } else if pull.chunk == 0
            && self.state.head().index() >= pull.min_index
            && let Some(export) = self.export(pull.session, env.now.moment)
        {
            self.feeds.insert(from, Feed::new(export, local.rng.random(), env.now.moment));
        } else {
            let refusal = ReplicaMessage::NoSnapshot { session: pull.session };
            send(out, from, self.shard, refusal);
        }
    }

    pub(super) fn serve_snapshots(&mut self, env: &Env, out: &mut Out) -> Result<(), Damaged> {
        if self.feeds.is_empty() {
            return Ok(());
        }
        self.feeds.retain(|_, feed| !feed.is_abandoned(env.now.moment));
        for (to, feed) in &mut self.feeds {
            if let Some(chunk) = feed.poll(env, self.state.head().index())? {
                send(out, *to, self.shard, ReplicaMessage::Chunk(Box::new(chunk)));
            }
        }
        Ok(())
    }

    pub(super) fn discard_store(&mut self) {
        (self.is_damaged, self.import) = (true, None);
        self.feeds.clear();
    }

    pub(super) fn poll_import(&mut self, env: &Env, local: &mut Local, out: &mut Out) {
        if !self.is_copying() {
            return;
        }
        let (now, log) = (env.now.moment, self.replicator.log());
        // Another leader's log has reached this one after all.
        self.import.take_if(|it| !self.is_damaged && it.began_at != log.last() && !it.is_saving());
        if self.is_damaged && self.import.is_none() {
            let (count, ended) = &mut self.rebuilds;
            *count = if now - *ended > CURED_AFTER { 0 } else { *count };
            let pause = count.checked_sub(1).map(|earlier| REBUILD.pause(earlier));
            *count += 1;
            self.import = Some(Import::new(local, log, 0, now + pause.unwrap_or_default()));
        }
        let Some(import) = &mut self.import else { return };
        // The leader has more to do than the others, and is asked last.
        let mut sources = self.replicator.peers();
        sources.sort_by_key(|source| Some(*source) == self.replicator.leader());
        let Some(Snapshot { head, membership, lineage, store }) =
            import.poll(env, local, out, &sources)
        else {
            return;
        };
        tracing::info!(shard = %self.shard, index = head.index(), "a snapshot is installed");
        (self.import, self.rebuilds.1) = (None, now);
        self.replace_store(env, local, store, head);
        if !self.is_damaged {
            let snapshot = Checkpoint { id: head.last_entry(), membership };
            self.replicate(env, local, out, |it, host, _| it.install(host, snapshot, lineage));
        }
    }

    fn replace_store(&mut self, env: &Env, local: &mut Local, store: Box<dyn Store>, head: Head) {
        self.state = new_state(env, self.shard, store, head);
        self.upkeep = Upkeep::new(env, local, head.index());
        self.split_upkeep = SplitUpkeep::default();
        self.feeds.clear();
        self.is_damaged = head.index() < self.replicator.log().base().index;
    }

    fn export(&mut self, session: u64, now: Moment) -> Option<Export> {
        let membership = self.replicator.log().membership_at(self.state.head().index());
        let membership = membership.filter(|_| !self.is_copying())?.clone();
        let lineage = self.replicator.lineage_through(self.state.head().last_entry());
        Some(Export::start(&mut self.state, membership, lineage, session, now))
    }
}
