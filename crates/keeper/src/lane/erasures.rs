//! Erases what a lane still has of the shards that it has held. Each replica sees to its own files.

use twinrun_proto::{Name, ShardId, Timestamp};

use super::Lane;

pub struct Erasures {
    /// Users' data up to this time is out of the lane's reports and errors.
    through: Timestamp,
    /// The log's files may have the entries of a replica that is gone.
    pub may_have_left_entries: bool,
}

impl Erasures {
    /// All lanes share the log, so the first answers for what an earlier process has left in it.
    pub fn new(lane: u16) -> Self {
        Self { through: Timestamp::default(), may_have_left_entries: lane == 0 }
    }
}

impl Lane {
    pub(super) fn follow_erasures(&mut self) {
        // Only shards are told of deletions, so a keeper that has none takes every entity for deleted.
        if self.has_no_entities() {
            let env = &self.env;
            env.config.last_erasure.note(env.view.retention.erasable_at(env.now.wall));
        }
        let through = self.env.config.last_erasure.through();
        // The shards that stay may have purged the log while the leaver's entries were still live.
        if through != Timestamp::default()
            && std::mem::take(&mut self.erasures.may_have_left_entries)
        {
            tracing::debug!("the log is purged of replicas that have left");
            self.local.disk.purge_log();
        }
        if std::mem::replace(&mut self.erasures.through, through) != through {
            self.scheduler.reports().erase_through(through);
            self.out.meter.erase_through(through);
        }
    }

    /// The folders whose data no erasure reaches, from when the keeper knows of one.
    pub(super) fn unerased_folders(&self) -> Vec<Name> {
        if self.env.config.last_erasure.through() == Timestamp::default() {
            return Vec::new();
        }
        let strays = self.holdings.strays().map(|shard| format!("stores/{shard}").into());
        let set_aside = (self.env.config.lane == 0).then(|| self.local.disk.set_aside());
        strays.chain(set_aside.into_iter().flatten()).collect()
    }

    /// Whether this lane has no shard of entities, and no other lane is to have one.
    fn has_no_entities(&self) -> bool {
        let (view, node) = (&self.env.view, self.env.config.node);
        self.replicas.keys().all(|shard| *shard == ShardId::DIRECTORY)
            && self.env.view_trust.is_proven()
            && !view.slots.shards().any(|shard| view.gives(shard, node))
    }
}
