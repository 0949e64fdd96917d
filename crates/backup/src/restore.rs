//! Fills the data directory of one keeper of a new cluster.
//!
//! Each shard gets the backup's rows and head as its checkpoint, and a short log that puts its
//! effects in doubt. All of it follows from the backup and the configuration, so keepers that
//! restore on their own machines end up as replicas of each other.
//!
//! No history is drawn here. The keepers agree on a new one when they first meet, so two restores
//! of one backup are two histories.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;
use rayon::prelude::*;
use twinrun_cut::manifest::Manifest;
use twinrun_keeper::image::{AfterCut, EffectRow, Head, restored_log};
use twinrun_net::Identity;
use twinrun_net::config::Config;
use twinrun_proto::InvocationId;
use twinrun_proto::commits::Cause;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Disk, LogWrite, Row, Store};
use twinrun_proto::slots::Slot;
use twinrun_proto::timeline::{Beginning, RestoreKind};
use twinrun_proto::view::{OTHER_SERVICES, View};
use twinrun_proto::{Entity, Name, Seal, ShardId};
use twinrun_server::DataDir;
use twinrun_storage::Storage;

use crate::{Backup, Rows};

const POLL: Duration = Duration::from_millis(2);

/// A founding keeper that has never run.
pub struct Keeper {
    pub identity: Identity,
    pub config: Config,
    pub data_dir: PathBuf,
}

impl Keeper {
    /// Fails unless it can take the data of the cluster `old`.
    pub fn check_fit(&self, old: &Name) -> anyhow::Result<()> {
        let Keeper { identity: Identity { cluster, name, .. }, config, .. } = self;
        ensure!(
            cluster != old,
            "these credentials are of the cluster that was backed up, whose nodes must never meet \
             the restored ones; make a new cluster with `twinrun init`"
        );
        ensure!(
            config.founders.iter().any(|founder| founder.name == *name),
            "{name} is not among the configuration's founders; it needs no restore"
        );
        let _lock = DataDir::at(&self.data_dir).lock()?;
        check_empty(&self.data_dir)
    }
}

impl Backup {
    pub fn restore(&self, keeper: &Keeper, kind: RestoreKind) -> anyhow::Result<()> {
        keeper.check_fit(&self.manifest.cluster)?;
        let Keeper { identity, config, data_dir: path } = keeper;
        let data_dir = DataDir::at(path);
        // A keeper that waits in this folder writes to it under the same lock.
        let lock = data_dir.lock()?;
        check_empty(path)?;
        data_dir.begin_restore()?;
        drop(lock);
        let storage = Storage::open(path, Default::default())?;

        let mut view = self.first_view(config, kind);
        twinrun_server::note_restore(&mut view, identity.id());
        let is_held = |shard: &ShardId| view.placement[shard].is_held_by(identity.id());
        let held: Vec<ShardId> = self.manifest.shards().filter(is_held).collect();
        held.par_iter().try_for_each(|&shard| {
            let mut disk = storage.lane(|| {});
            let head = match self.rows {
                Rows::Files(_) => self.fill_store(&mut disk, shard)?.1,
                Rows::Stores(_) => self.cut.surveys()[usize::from(shard.0)].head,
            };
            let log = self.first_log(shard, &head, kind);
            let ticket = disk.write(log.into_iter().map(|write| (shard, write)).collect());
            wait_while(&disk, || disk.synced() < ticket)
        })?;
        drop(storage);
        if let Rows::Stores(stores) = &self.rows {
            stores.give(path, &held)?;
        }

        data_dir.enter(identity, &view)?;
        data_dir.finish_restore()
    }

    /// The founding view, with every service paused, and the handlers that were.
    pub fn first_view(&self, config: &Config, kind: RestoreKind) -> View {
        let split = self.cut.split_under_way(&self.manifest.slots, self.manifest.split);
        let mut view = config.view_with(self.manifest.slots.clone(), split);
        view.beginning = self.beginning(kind);
        view.place_restored(self.manifest.shards());
        view.paused_handlers = self.manifest.paused_handlers.clone();
        view.inherit_retention(self.manifest.retention);
        view.inherit_send_quota(self.manifest.send_quota);
        view.services = self.manifest.services.clone();
        view.note_restore(kind);
        view.pause_all_services();
        view.services.values_mut().for_each(|policy| policy.paused_by_restore = true);
        view
    }

    pub fn beginning(&self, kind: RestoreKind) -> Beginning {
        let Manifest { salt, may_have_padded_keys, .. } = self.manifest;
        // Keepers that were given different logs must refuse each other.
        let seal =
            self.later_for(kind).iter().map(Seal::of).fold(Seal::of(&self.manifest), Seal::then);
        let seal = self.deleted_later.iter().map(|it| Seal::of(&it)).fold(seal, Seal::then);
        let seal = if self.has_all_effects(kind) { seal.then(Seal(1)) } else { seal };
        Beginning::of_restore(seal, kind, salt, may_have_padded_keys)
    }

    /// A copy's effects are its own, and the archive that it was made from may still be growing.
    fn later_for(&self, kind: RestoreKind) -> &[EffectRow] {
        self.known_later(kind).unwrap_or_default()
    }

    fn known_later(&self, kind: RestoreKind) -> Option<&[EffectRow]> {
        self.later.as_deref().filter(|_| kind == RestoreKind::Replacement)
    }

    /// Whether an archive shows that the old cluster has sent no effect which the cut lacks.
    fn has_all_effects(&self, kind: RestoreKind) -> bool {
        self.knows_all_later_effects && self.known_later(kind).is_some_and(<[_]>::is_empty)
    }

    pub(crate) fn fill_store(
        &self,
        disk: &mut impl Disk,
        shard: ShardId,
    ) -> anyhow::Result<(Box<dyn Store>, Head)> {
        let (reader, mut store) = (self.read_shard(shard)?, disk.stage(shard));
        let head = reader.head();
        reader.for_each(|rows| {
            rows.iter().for_each(|row| store.put(row.table, &row.key, Some(&row.value)));
            wait_while(disk, || store.is_congested())
        })?;
        store.checkpoint(head.encode());
        wait_while(disk, || store.is_saving())?;
        Ok((store, head))
    }

    /// For a disk that is not made of files.
    pub fn head_and_rows(&self, shard: ShardId) -> anyhow::Result<(Head, Vec<Row>)> {
        let (reader, mut all) = (self.read_shard(shard)?, Vec::new());
        let head = reader.head();
        reader.for_each(|rows| {
            all.extend_from_slice(rows);
            Ok(())
        })?;
        Ok((head, all))
    }

    pub fn first_log(&self, shard: ShardId, head: &Head, kind: RestoreKind) -> Vec<LogWrite> {
        let held = self.cut.surveys()[usize::from(shard.0)].held();
        let is_held = |entity: &Entity| {
            held.slots
                .is_some_and(|slots| slots.contains(Slot::of(entity, self.manifest.slots.roots())))
        };
        let unbooked =
            self.later_for(kind).first().map(|_| AfterCut::Service(OTHER_SERVICES.into()));
        let effects = self.later_for(kind).iter().filter(|it| is_held(&it.entity));
        let mut later: Vec<_> =
            unbooked.into_iter().chain(effects.cloned().map(AfterCut::from)).collect();
        let calls = BTreeSet::from_iter(self.later_for(kind).iter().filter_map(call_behind));
        let calls = calls.into_iter().filter(|(entity, _)| is_held(entity));
        later.extend(calls.map(|(entity, id)| AfterCut::Call { entity, id }));
        later.push(AfterCut::UndatedKeys { are_in_doubt: kind == RestoreKind::Replacement });
        if kind == RestoreKind::Replacement && !self.has_all_effects(kind) {
            later.push(AfterCut::UnlistedEffects);
        }
        if !self.has_all_effects(kind) {
            later.extend(
                BTreeSet::from_iter(&held.effects).into_iter().copied().map(AfterCut::MayBeTold),
            );
        }
        for entity in BTreeSet::from_iter(held.suspended.iter().cloned()) {
            // No handler resumes on a deleted entity, so its inline effects would never be put in doubt.
            if let Some(cause) = self.deleted_later.get(&entity).cloned() {
                later.push(AfterCut::ResumedAndDeleted { entity, cause });
            } else if kind == RestoreKind::Copy {
                later.push(AfterCut::Resumed(entity));
            }
        }
        for (entity, cause) in self.deleted_later.iter().filter(|(it, _)| is_held(it)) {
            later.push(AfterCut::Deletion(entity.clone()));
            later.push(AfterCut::DeletionHandler { entity: entity.clone(), cause: cause.clone() });
        }
        later.splice(..0, self.cut.loose_ends(shard, self.manifest.salt.unwrap_or_default()));
        restored_log(shard, head, &held.effects, &later, self.manifest.taken)
    }
}

/// The client's call that led to an effect.
fn call_behind(effect: &EffectRow) -> Option<(Entity, InvocationId)> {
    let cause = Cause::parse(effect.cause.as_deref()?, effect.entity.as_str());
    let entity = cause.origin.map_or(Ok(effect.entity.clone()), str::parse).ok()?;
    let id = KeyId::of(&entity, cause.idempotency_key).id;
    Some((entity, id))
}

fn check_empty(data_dir: &Path) -> anyhow::Result<()> {
    let shown = data_dir.display();
    let is_empty = twinrun_files::list(data_dir)?.iter().all(|it| it.ends_with("lost+found"));
    ensure!(is_empty, "{shown} is not empty, and a restore overwrites nothing");
    Ok(())
}

/// Storage would wait for room for ever.
pub fn wait_while(disk: &dyn Disk, mut is_busy: impl FnMut() -> bool) -> anyhow::Result<()> {
    while is_busy() {
        ensure!(!disk.is_full(), "the disk is full");
        sleep(POLL);
    }
    Ok(())
}
