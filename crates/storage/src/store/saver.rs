//! A thread that writes frozen changes and manifests, strictly in the order they were queued.
//!
//! That order is what makes a checkpoint exact. When its job comes up, everything frozen before it
//! is a run and nothing frozen after it is, so the checkpoint is simply the store's runs.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Expiry, RowFn, Table};

use super::changes::Changes;
use super::home::{Home, Loaded, folder};
use super::index_cache::IndexCache;
use super::layers::{Layer, Layers};
use super::merger::Mergers;
use super::names;
use super::output::{Destination, Failure, Urgency};
use super::recycler::Recycler;
use super::rewrite::{PurgeNote, Stage};
use super::run_writer::RunPlan;
use super::shrinkage::Shrinkage;
use crate::Wake;
use crate::volume::{Closed, Volume};

/// More than a checkpoint freezes behind one table's changes, in the other tables.
const BEHIND_BYTES: usize = 16 << 20;

pub enum Job {
    /// Lets this store, and no earlier one, save the shard's checkpoints.
    Adopt(Arc<Layers>),
    Spill {
        layers: Arc<Layers>,
        table: Table,
        changes: Arc<Changes>,
        wake: Wake,
    },
    Checkpoint {
        layers: Arc<Layers>,
        head: Bytes,
        takes_over: bool,
        wake: Wake,
    },
    /// Lets merges drop these rows. It waits its turn, so that no earlier checkpoint lacks them.
    Shed(Arc<Layers>, RowFn<bool>),
    /// Drops expired runs. It waits its turn too.
    Expire(Arc<Layers>, Table, Expiry),
    /// Lets the merger drop runs of history, and gives their period. It waits its turn too.
    DropHistory(Arc<Layers>, Option<RowFn<bool>>, u32),
    /// Has a table's runs written again. It waits its turn, so that they have all earlier changes.
    Rewrite(Arc<Layers>, Table),
    FinishPurge(PurgeNote),
    Load(ShardId, Sender<Loaded>),
    Remove(ShardId),
    /// Checks this store's saved checkpoint, which no other job can replace meanwhile.
    Verify(Arc<Layers>),
    /// Frees something that is too large to free on a lane.
    Discard(Box<dyn Send>),
}

pub struct Saver {
    pub dir: PathBuf,
    pub volume: Arc<Volume>,
    pub homes: BTreeMap<ShardId, Home>,
    pub owners: BTreeMap<ShardId, Weak<Layers>>,
    pub mergers: Arc<Mergers>,
    pub recycler: Arc<Recycler>,
    pub cache: Arc<IndexCache>,
    pub shrinkages: BTreeMap<(ShardId, Table), Shrinkage>,
}

impl Saver {
    pub fn run(mut self, jobs: Receiver<Job>) {
        if jobs.iter().try_for_each(|job| self.perform(job)).is_err() {
            // Closed while the disk was full. No checkpoint may be saved without the failed run.
            jobs.iter().for_each(drop);
        }
    }

    fn perform(&mut self, job: Job) -> Result<(), Closed> {
        let volume = self.volume.clone();
        match job {
            Job::Adopt(layers) => self.adopt(&layers),
            // Once a store is abandoned it stays so, so its checkpoint never lacks a skipped run.
            Job::Spill { layers, .. } | Job::Checkpoint { layers, .. }
                if layers.is_abandoned.load(Ordering::Relaxed) => {}
            Job::Spill { layers, table, changes, wake } => {
                self.spill(&layers, table, changes)?;
                wake();
            }
            Job::Checkpoint { layers, head, takes_over, wake } => {
                if takes_over {
                    self.adopt(&layers);
                }
                if self.is_owner(&layers) {
                    // A damaged store may lack a run. It keeps saving until it is replaced.
                    if layers.check().is_err() {
                        return Ok(());
                    }
                    self.home(layers.shard).save(&volume, &layers, head)?;
                }
                layers.is_saving.store(false, Ordering::Release);
                wake();
            }
            Job::Shed(layers, is_unwanted) => *layers.is_unwanted.lock() = Some(is_unwanted),
            Job::Expire(layers, table, expiry) => {
                layers.expire(table, expiry);
                self.mergers.consider(&layers, table);
            }
            Job::DropHistory(layers, is_dropped, period_s) => {
                *layers.is_dropped.lock() = is_dropped;
                layers.set_period(Table::History, period_s);
                self.mergers.consider(&layers, Table::History);
            }

            Job::Rewrite(layers, table) => {
                layers.rewrites.set(table, Stage::Due);
                self.mergers.consider(&layers, table);
            }
            Job::FinishPurge(note) => {
                self.recycler.discard_spares();
                note.write(&volume);
            }
            Job::Load(shard, reply) => {
                let cache = self.cache.clone();
                let loaded = self.home(shard).load(&cache);
                let (dir, urgency) = (&folder(&self.dir, shard), Urgency::Overdue);
                let to = Destination { volume: &volume, recycler: &self.recycler, dir, urgency };
                names::derive_if_absent(&loaded.layers, to);
                _ = reply.send(loaded);
            }
            Job::Remove(shard) => {
                self.owners.remove(&shard);
                self.home(shard).clear(&volume)?;
                // It may have been the last shard here, and no erasure would then reach its spares.
                self.recycler.discard_spares();
            }
            Job::Verify(layers) => self.verify(&layers),
            Job::Discard(garbage) => drop(garbage),
        }
        Ok(())
    }

    fn home(&mut self, shard: ShardId) -> &mut Home {
        self.homes.entry(shard).or_insert_with(|| Home::new(&self.dir, shard))
    }

    fn verify(&mut self, layers: &Arc<Layers>) {
        if self.is_owner(layers) {
            match self.home(layers.shard).damaged_file() {
                Ok(None) => {}
                Ok(Some(path)) => layers.report(Damaged(format!("{path:?} is damaged or missing"))),
                Err(error) => {
                    tracing::warn!(shard = layers.shard.0, %error, "cannot scrub a store")
                }
            }
        }
    }

    fn is_owner(&self, layers: &Arc<Layers>) -> bool {
        self.owners.get(&layers.shard).is_some_and(|owner| owner.as_ptr() == Arc::as_ptr(layers))
    }

    fn adopt(&mut self, layers: &Arc<Layers>) {
        self.owners.insert(layers.shard, Arc::downgrade(layers));
        self.mergers.consider(layers, Table::Ids);
        self.mergers.consider(layers, Table::State);
        self.mergers.consider(layers, Table::Names);
    }

    fn spill(
        &mut self,
        layers: &Arc<Layers>,
        table: Table,
        changes: Arc<Changes>,
    ) -> Result<(), Closed> {
        let volume = self.volume.clone();
        // A store that owns no checkpoint yet is being filled, and a replica is missing until it is.
        let is_behind = !self.is_owner(layers)
            || layers.frozen_bytes.load(Ordering::Relaxed) > changes.bytes() + BEHIND_BYTES;
        let urgency = if is_behind { Urgency::Overdue } else { Urgency::Needed };
        let (recycler, bytes) = (self.recycler.clone(), changes.bytes());
        let mut shrinkage = self.shrinkages.remove(&(layers.shard, table)).unwrap_or_default();
        let dir = self.home(layers.shard).prepare(&volume)?;
        let plan = RunPlan {
            to: Destination { volume: &volume, recycler: &recycler, dir, urgency },
            table,
            expected_bytes: shrinkage.run_bytes_for(bytes),
            keeps_deletions: true,
            leaves_out: &|_, _| false,
        };
        let sources = [Layer::Frozen(changes)];
        match plan.write(&sources, layers.hasher) {
            Ok(bundle) => {
                shrinkage.note(bytes, bundle.bytes());
                self.shrinkages.insert((layers.shard, table), shrinkage);
                layers.replace(table, &sources, bundle);
                layers.frozen_bytes.fetch_sub(bytes, Ordering::Relaxed);
                self.mergers.consider(layers, table);
            }
            Err(Failure::Damaged(damage)) => layers.report(damage),
            Err(Failure::GaveUp) => return Err(Closed),
        }
        Ok(())
    }
}
