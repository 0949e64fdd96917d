//! A replica of a split's child, until it has the charter that begins its log.
//!
//! It takes no part in any election meanwhile. It saves the latest fork that the parent's replica on
//! this keeper has made, and tells the parent's leader who it is and what it has.

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Store, Task};
use twinrun_proto::proof::Proven;
use twinrun_proto::slots::SlotMap;
use twinrun_proto::{Moment, Sealed, ShardId, codec};
use twinrun_replication::membership::{DiskId, ReplicaId};
use twinrun_replication::{Lineage, Membership};
use twinrun_shard::Head;
use twinrun_shard::split::{Charter, ChildReplica, ChildReport, ForkId};

use super::head::stored_head;
use super::timing::{CHILD_POLL, REPORT_AGAIN};
use super::{Local, Replica};
use crate::env::Env;
use crate::out::Out;
use crate::peer::{Peer, SplitReport};

/// The first byte of the stored head of a fork that has no charter yet.
const HEAD_MARKER: u8 = 0xf0;

pub struct Unstarted {
    shard: ShardId,
    /// The latest that it has taken, even if it has since found that one damaged.
    fork_id: Option<ForkId>,
    fork: Fork,
    charter: Option<Proven<Charter>>,
    reported: Option<(ChildReport, Moment)>,
    reports: u32,
    poll_at: Moment,
}

enum Fork {
    None,
    Loading(Box<dyn Task<Box<dyn Store>>>),
    /// Its first checkpoint has begun, with a head that only names it.
    Stored(Box<dyn Store>),
    /// Its second has, with the charter's head.
    Chartered(Box<dyn Store>),
}

pub enum Start {
    /// The store is `None` if this replica lacks the charter's fork, and so must copy a peer's.
    Chartered { head: Head, membership: Membership, store: Option<Box<dyn Store>> },
    /// The child has started without it, and it joins like any newcomer.
    Missed,
}

impl Replica {
    /// Whether it is a split's child that has no log yet.
    pub fn is_unstarted(&self) -> bool {
        self.unstarted.is_some()
    }

    /// A split's child may get its slots with only two voters. If both then lose their disks, it must
    /// not start again empty.
    pub fn note_slots(&mut self, slots: &SlotMap) {
        if (slots.roots()..slots.count()).contains(&self.shard.0) {
            self.replicator.note_founded();
        }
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
        self.replicator.note_founded();
        if let Start::Chartered { head, membership, store } = start {
            let has_fork = store.is_some();
            tracing::info!(shard = %self.shard, has_fork, "a split's child starts");
            match store {
                Some(store) => self.replace_store(env, local, (store, head), Default::default()),
                None => self.discard_store(),
            }
            self.replicate(env, local, out, |it, host, _| it.begin_by_charter(host, membership));
        }
        true
    }
}

impl Unstarted {
    /// `saved` is a fork that was on the disk.
    pub fn new(now: Moment, shard: ShardId, saved: Option<(ForkId, Box<dyn Store>)>) -> Self {
        let (fork_id, store) = saved.unzip();
        let fork = store.map_or(Fork::None, Fork::Stored);
        Self { shard, fork_id, fork, charter: None, reported: None, reports: 0, poll_at: now }
    }

    pub fn handle_charter(&mut self, env: &Env, charter: Proven<Charter>) {
        if self.charter.is_none()
            && charter.statement.child == self.shard
            && charter.proof.electorate.history == env.view.history
            && charter.is_valid(charter.proof.place.shard)
        {
            self.charter = Some(charter);
        }
    }

    /// `me` is `None` while the ID of its disk is not durable, as a restart would then draw another.
    pub fn poll(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
        me: Option<ReplicaId>,
    ) -> Option<Start> {
        self.poll_at = env.now.moment + CHILD_POLL;
        self.take_newer_fork(env, local);
        if let Err(damage) = self.save_fork() {
            tracing::error!(shard = %self.shard, %damage, "a fork is damaged on this disk");
            self.fork = Fork::None;
        }
        if self.charter.is_some() {
            return self.start();
        }
        if !env.view.is_forking(self.shard) {
            return Some(Start::Missed);
        }
        if let Some(me) = me.filter(|_| !env.is_disk_full) {
            self.report(env, me, out);
        }
        None
    }

    pub fn next_wake(&self) -> Moment {
        self.poll_at
    }

    /// A parent that replays its log offers old forks again, which must not replace one that a charter
    /// may name. And a view from before the fork's order may yet be followed by one that deletes this
    /// replica, because the split before it was cancelled.
    fn take_newer_fork(&mut self, env: &Env, local: &mut Local) {
        let newer = env.config.store_forks.find(|offer| {
            offer.child == self.shard
                && offer.id.view_version <= env.view.version
                && self.fork_id.is_none_or(|held| offer.id.is_after(held))
                && !self.has_chartered_fork()
        });
        if let Some(offer) = newer {
            self.fork = Fork::Loading(local.disk.stage_fork(self.shard, &offer.rows));
            self.fork_id = Some(offer.id);
        }
    }

    fn save_fork(&mut self) -> Result<(), Damaged> {
        match &mut self.fork {
            Fork::None => {}
            Fork::Loading(task) => {
                if let (Some(mut store), Some(id)) = (task.poll()?, self.fork_id) {
                    store.checkpoint(head_of_fork(id));
                    self.fork = Fork::Stored(store);
                }
            }
            Fork::Stored(store) | Fork::Chartered(store) => store.check()?,
        }
        Ok(())
    }

    fn has_chartered_fork(&self) -> bool {
        let named = self.charter.as_ref().map(|charter| charter.statement.sum);
        !matches!(self.fork, Fork::None)
            && named.is_some()
            && named == self.fork_id.map(|it| it.sum)
    }

    /// The log begins only once the store has its head, as a restart could not use it otherwise.
    fn start(&mut self) -> Option<Start> {
        let (has_fork, charter) = (self.has_chartered_fork(), self.charter.as_ref()?);
        let (head, membership) =
            (Head::of_charter(charter), membership_of(&charter.statement.voters));
        self.fork = match std::mem::replace(&mut self.fork, Fork::None) {
            _ if !has_fork => return Some(Start::Chartered { head, membership, store: None }),
            Fork::Chartered(store) if !store.is_saving() => {
                return Some(Start::Chartered { head, membership, store: Some(store) });
            }
            Fork::Stored(mut store) if !store.is_saving() => {
                let lineage = Lineage::chartered(&membership);
                store.checkpoint(stored_head(&head, &membership, &lineage));
                Fork::Chartered(store)
            }
            unfinished => unfinished,
        };
        None
    }

    fn report(&mut self, env: &Env, me: ReplicaId, out: &mut Out) {
        let (now, Some(split)) = (env.now.moment, env.view.split()) else { return };
        let report = ChildReport {
            child: self.shard,
            replica: as_child_replica(me),
            fork: self.fork_id.filter(|_| !matches!(self.fork, Fork::None)),
            is_saved: matches!(&self.fork, Fork::Stored(store) if !store.is_saving()),
        };
        if self.reported.is_none_or(|(last, at)| last != report || now - at >= REPORT_AGAIN) {
            let is_repeat = self.reported.replace((report, now)).is_some_and(|it| it.0 == report);
            self.reports = if is_repeat { self.reports.wrapping_add(1) } else { 0 };
            let message = Peer::Split(split.parent, SplitReport::Child(Sealed::new(report)));
            out.send_to_leader(split.parent, self.reports, message);
        }
    }
}

/// The fork that a stored head names, if it is that of a fork with no charter.
pub fn fork_of_head(stored: &[u8]) -> Option<ForkId> {
    codec::decode(stored.strip_prefix(&[HEAD_MARKER])?).ok()
}

fn head_of_fork(id: ForkId) -> Bytes {
    codec::encode(&(HEAD_MARKER, id))
}

/// The voters of a charter that gives this membership, if one can.
pub fn charter_voters(membership: &Membership) -> Vec<ChildReplica> {
    let voters: Vec<_> = membership.voters().map(as_child_replica).collect();
    if membership_of(&voters) == *membership { voters } else { Vec::new() }
}

fn membership_of(voters: &[ChildReplica]) -> Membership {
    Membership::of_voters(voters.iter().map(|&ChildReplica { node, disk, incarnation }| {
        ReplicaId { node, disk: DiskId(disk), incarnation }
    }))
}

fn as_child_replica(ReplicaId { node, disk, incarnation }: ReplicaId) -> ChildReplica {
    ChildReplica { node, disk: disk.0, incarnation }
}
