//! The real backup and the real restore, which starts a cluster's history anew.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tempfile::TempDir;
use tracing::info;
use twinrun_backup::{Backup, Manifest, Source, Writer};
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Client as RealClient, Question};
use twinrun_keeper::image::Content;
use twinrun_net::config::{Config, Founder};
use twinrun_proto::TimelineId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk};
use twinrun_proto::request::Record;
use twinrun_proto::timeline::RestoreKind;
use twinrun_proto::view::View;

use crate::archive::CLUSTER_NAME;
use crate::cluster::keeper_node;
use crate::exports::check_counts;
use crate::hosts::{Client, Purpose};
use crate::{Cluster, Failure, Image};

/// A backup under faults may fail, and the nemesis has better things to do than to wait.
const PATIENCE: Patience = Patience::insisting(Duration::from_secs(1));
const TIME_TO_BACK_UP: Duration = Duration::from_secs(60);

pub(crate) fn scratch_folder() -> TempDir {
    TempDir::new().expect("the temporary folder takes a backup")
}

impl Cluster {
    /// Takes a backup under whatever faults are going on, and replaces every keeper's disk with a
    /// restored one. Returns false if no backup could be made.
    ///
    /// The record stays whole, because nobody hears from the old cluster after the cut: just before
    /// it, workers are killed, and clients give up their calls.
    pub fn back_up_and_restore(&mut self) -> bool {
        self.back_up_edit_and_restore(|_| {})
    }

    /// The same, for a manifest that an earlier release would have written otherwise.
    pub fn back_up_edit_and_restore(&mut self, edit: impl FnOnce(&mut Manifest)) -> bool {
        self.record.stops_at_next_cut = true;
        let folder = scratch_folder();
        let backup = self.back_up(&folder, edit);
        self.record.stops_at_next_cut = false;
        let is_made = backup.is_some();
        if let Some(backup) = backup {
            let mut backup = backup.followed_by(Vec::new());
            backup.knows_all_later_effects = true;
            self.restore(&backup);
            self.order(crate::orders::acceptance());
        } else {
            // The operator repeats the commands that were cut off, as it does after a restore.
            let given_up = std::mem::take(&mut self.orders.given_up);
            given_up.into_iter().for_each(|(step, result)| self.continue_order(step, &result));
        }
        self.hold_clients(false);
        self.workers().into_iter().for_each(|worker| self.restart(worker));
        is_made
    }

    /// Is shown each question of a program.
    pub(crate) fn stop_before_cut(&mut self, question: &Question) {
        if let Question::Admin(_, ask) = question
            && let AdminAsk::Backup(_, _, BackupAsk::Cut) = **ask
            && std::mem::take(&mut self.record.stops_at_next_cut)
        {
            self.workers().into_iter().for_each(|worker| self.kill(worker));
            self.hold_clients(true);
        }
    }

    pub(crate) fn hold_clients(&mut self, is_held: bool) {
        self.record.dockets.follow_hold(is_held);
        for nth in 0..self.clients.len() {
            self.clients[nth].hold(is_held);
            while let Some(finished) = self.clients[nth].poll_finished() {
                match finished.purpose {
                    Purpose::Order(step) => self.orders.given_up.push((*step, finished.result)),
                    Purpose::Program(id, nth) => self.answer_program(id, nth, finished.result),
                    _ => self.record.note(self.world.now, finished),
                }
            }
        }
    }

    /// Makes one try.
    pub(crate) fn back_up(
        &mut self,
        folder: &TempDir,
        edit: impl FnOnce(&mut Manifest),
    ) -> Option<Backup> {
        let (path, taken) = (folder.path().to_owned(), self.wall_clock(0));
        let copy = async move |client: RealClient| {
            let source = Source {
                client: client.with_patience(PATIENCE),
                cluster: CLUSTER_NAME.into(),
                bytes_per_second: NonZeroU64::MAX,
                copies_opened: None,
            };
            twinrun_backup::copy(&source, |shard, head| Ok(Writer::create(&path, shard, head)?))
                .await
        };
        let copied = self.command(TIME_TO_BACK_UP, copy)?;
        let (manifest, cut) =
            copied.inspect_err(|why| info!(why = format!("{why:#}"), "a backup fails")).ok()?;
        let mut manifest = Manifest { taken, ..manifest };
        edit(&mut manifest);
        manifest.write(folder.path()).expect("the folder takes a manifest");
        let backup = Backup::open(folder.path()).expect("a backup that was made can be opened");
        let shards = backup.shards().map(|it| backup.head_and_rows(it).expect("it is verified"));
        if cut.newest_states().values().any(Record::is_tombstone) {
            info!("a cut has a deletion on its way");
        }
        let checked = self.check_purses_in(&cut, &Vec::from_iter(shards));
        if let Err(Failure { check, detail }) = checked.and_then(|()| check_counts(&backup)) {
            self.record.fail(&check, detail);
        }
        Some(backup)
    }

    /// Asks them side by side. `None` if one has no answer within a second.
    pub fn ask_all(&mut self, asks: Vec<(Destination, AdminAsk)>) -> Option<Vec<AdminAnswer>> {
        let questions = asks.into_iter().map(|(to, ask)| Question::Admin(to, Box::new(ask)));
        let admin =
            |answer| if let Ok(Answer::Admin(answer)) = answer { Some(*answer) } else { None };
        self.ask(PATIENCE, questions).into_iter().map(admin).collect()
    }

    /// Starts the keepers of a cluster that replaces this one. The workers must be down.
    pub(crate) fn restore(&mut self, backup: &Backup) {
        let view = backup.first_view(&self.config(), RestoreKind::Replacement);
        let view = Arc::new(View { history: TimelineId(self.world.dice.random()), ..view });
        info!(is_splitting = view.split().is_some(), "fault: restore");
        self.record.purses.note_loss();
        let keepers = self.keepers();
        let mut images = vec![Image::default(); keepers.len()];
        let mut effects = Vec::from_iter(backup.decided_effects());
        for shard in backup.shards() {
            let (head, rows) = backup.head_and_rows(shard).expect("it is verified");
            effects.extend(rows.iter().filter_map(|row| match Content::of(row) {
                Ok(Content::Effect(effect)) => Some(*effect),
                _ => None,
            }));
            let log = backup.first_log(shard, &head, RestoreKind::Replacement);
            for (keeper, image) in keepers.iter().zip(&mut images) {
                if view.placement[&shard].is_held_by(self.world.process(*keeper).id) {
                    image.fill(shard, head.encode(), &rows, log.clone());
                }
            }
        }
        for effect in &effects {
            self.outside.doubted.insert(effect.key);
            self.outside.inherited.note(effect);
        }
        // No real link would let a process of the old history reach the new one.
        self.stop_twin();
        for (&keeper, image) in keepers.iter().zip(images) {
            self.kill(keeper);
            self.world.break_links(keeper);
            self.swap_disk(keeper, image);
        }
        for client in &mut self.clients {
            let seed = self.world.dice.random();
            *client = Client::new(&mut self.world, client.host, view.clone(), seed);
        }
        (self.founding, self.outside.archive.announced) = (view, Default::default());
        keepers.into_iter().for_each(|keeper| self.restart(keeper));
        self.orders.given_up.clear();
        self.note_restore();
    }

    fn config(&self) -> Config {
        let founder = |keeper| {
            let node = keeper_node(&self.plan, self.name(keeper).clone());
            Founder { name: node.name, address: node.address, zone: node.zone }
        };
        let founders = self.keepers().into_iter().map(founder).collect();
        let (shards, seeds, tokens, revoked, certificates) = Default::default();
        let (copies, replicas) = (self.plan.shape.copies, self.newest_view().replica_count());
        Config { copies, replicas, shards, founders, seeds, tokens, revoked, certificates }
    }
}
