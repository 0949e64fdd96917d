//! When a replica gives a copy of its store, and when it takes one. `export`, `feed` and `import` move the rows.

use rand::Rng;
use twinrun_proto::disk::{Damaged, Store};
use twinrun_proto::{Moment, Sealed};
use twinrun_replication::{Checkpoint, Membership};
use twinrun_shard::{Head, TermEnds};

use super::export::Export;
use super::feed::Feed;
use super::import::{Import, Snapshot};
use super::local::Local;
use super::split_upkeep::SplitUpkeep;
use super::timing::{CURED_AFTER, REBUILD};
use super::upkeep::Upkeep;
use super::{Replica, new_state, send};
use crate::env::Env;
use crate::out::Out;
use crate::peer::replica::{Chunk, ReplicaMessage};

impl Replica {
    /// A copy of the store as it is now, if this replica leads and takes requests.
    pub fn export_if_leading(
        &mut self,
        types: Option<&[twinrun_proto::Name]>,
        now: Moment,
    ) -> Option<Export> {
        self.leader.as_ref()?;
        self.membership_of_copy()?;
        Some(Export::start(&mut self.state, types, now))
    }

    /// `None` if it has no store to give.
    fn membership_of_copy(&self) -> Option<&Membership> {
        let membership = self.replicator.log().membership_at(self.state.head().index());
        membership.filter(|_| !self.is_copying())
    }

    pub(super) fn start_feed(
        &mut self,
        env: &Env,
        local: &mut Local,
        session: u64,
    ) -> Option<Feed> {
        let (head, membership) = (*self.state.head(), self.membership_of_copy()?.clone());
        // A store that cannot read its book fails its next scrub, and is then rebuilt itself.
        let parcels = self.state.tables.parcels(env.config.tuning.chunk_bytes).ok()?;
        let first = Chunk {
            session,
            scan: local.rng.random(),
            number: 0,
            head,
            membership,
            lineage: Sealed::new(self.replicator.lineage_through(head.last_entry())),
            term_ends: Sealed::new(self.state.term_ends().clone()),
            parcel: Some(Default::default()),
        };
        Some(Feed::new(first, parcels, env.now.moment))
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

    /// The store is wrong. It is replaced with one that two other replicas agreed on.
    pub fn rebuild(&mut self, env: &Env, local: &mut Local, out: &mut Out, damage: &Damaged) {
        tracing::error!(shard = %self.shard, %damage, "a replica rebuilds its store");
        out.counters.rebuilds += 1;
        local.fitness.blame_self(env.now.moment);
        self.discard_store();
        self.start_over(env, local, out);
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
        // The leader has more to do than the others, and is asked last. After a forced recovery it may be
        // a keeper that the shard had left, and so no peer.
        let (mut sources, leader) = (self.replicator.peers(), self.replicator.leader());
        sources.retain(|source| Some(*source) != leader);
        sources.extend(leader.filter(|_| !self.replicator.is_leader()));
        let Some((Snapshot { head, membership, lineage, term_ends }, store)) =
            import.poll(env, local, out, &sources)
        else {
            return;
        };
        tracing::info!(shard = %self.shard, index = head.index(), "a snapshot is installed");
        (self.import, self.rebuilds.1) = (None, now);
        self.replace_store(env, local, (store, head), term_ends);
        if !self.is_damaged {
            let snapshot = Checkpoint { id: head.last_entry(), membership };
            self.replicate(env, local, out, |it, host, _| it.install(host, snapshot, lineage));
        }
        self.count_endings(out);
    }

    pub(super) fn replace_store(
        &mut self,
        env: &Env,
        local: &mut Local,
        (store, head): (Box<dyn Store>, Head),
        term_ends: TermEnds,
    ) {
        self.state.replace(new_state(env, self.shard, store, head), term_ends);
        self.upkeep = Upkeep::new(env, local, head.index());
        self.split_upkeep = SplitUpkeep::default();
        self.feeds.clear();
        self.is_damaged = head.index() < self.replicator.log().base().index;
    }
}
