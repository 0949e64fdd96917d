//! A backup and a restore, which start a cluster's history anew.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tracing::info;
use twinrun_backup::{Cut, Survey};
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Error, Question};
use twinrun_keeper::image::{Head, restored_log};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk, CutId, ShardAsk};
use twinrun_proto::disk::Row;
use twinrun_proto::timeline::{Beginning, RestoreKind};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{ShardId, TimelineId, codec};

use crate::cluster::node;
use crate::hosts::{Client, Purpose};
use crate::orders::Step;
use crate::world::EPOCH;
use crate::{Cluster, Failure, Host, Image};

/// A backup under faults may fail, and the nemesis has better things to do than to wait.
const PATIENCE: Patience = Patience::insisting(Duration::from_secs(1));

/// Each shard's head and rows, in the order of the shards.
struct Backup {
    view: Arc<View>,
    parts: Vec<(Head, Vec<Row>)>,
    cut: Cut,
}

impl Cluster {
    /// Takes a backup under whatever faults are going on, and replaces every keeper's disk with a
    /// restored one. Returns false if no backup could be made.
    ///
    /// The record stays whole, because nobody hears from the old cluster after the cut: workers are
    /// killed first, and clients give up their calls.
    pub fn back_up_and_restore(&mut self) -> bool {
        self.back_up_by_view_and_restore(self.newest_view())
    }

    /// The same with a view that may be old. Like release 0.3, it does not check that for handovers.
    pub fn back_up_by_view_and_restore(&mut self, view: Arc<View>) -> bool {
        self.workers().into_iter().for_each(|worker| self.kill(worker));
        let given_up = self.hold_clients(true);
        let backup = self.back_up(view);
        if let Some(backup) = &backup {
            self.restore(backup);
            self.note_restore();
        } else {
            // The operator repeats the commands that were cut off, as it does after a restore.
            given_up.into_iter().for_each(|(step, result)| self.continue_order(step, &result));
        }
        self.hold_clients(false);
        self.workers().into_iter().for_each(|worker| self.restart(worker));
        backup.is_some()
    }

    /// Returns the steps of an operator's commands that this has ended.
    fn hold_clients(&mut self, is_held: bool) -> Vec<(Step, Result<Answer, Error>)> {
        let mut steps = Vec::new();
        for client in &mut self.clients {
            client.hold(is_held);
            while let Some(finished) = client.poll_finished() {
                match finished.purpose {
                    Purpose::Order(step) => steps.push((*step, finished.result)),
                    _ => self.record.note(self.world.now, finished),
                }
            }
        }
        steps
    }

    fn back_up(&mut self, view: Arc<View>) -> Option<Backup> {
        let cut = CutId(self.world.dice.random());
        // A child that has not started is left out. The cut is inconsistent if it has meanwhile.
        let shards = || view.shards().filter(|shard| !view.is_forking(*shard));
        let of_leaders = |ask: &dyn Fn(ShardId) -> AdminAsk| -> Vec<_> {
            shards().map(|shard| (Destination::Leader(shard), ask(shard))).collect()
        };
        let terms = self.ask_all(of_leaders(&|shard| AdminAsk::Shard(shard, ShardAsk::CatchUp)))?;
        let heads =
            self.ask_all(of_leaders(&|shard| AdminAsk::Backup(cut, shard, BackupAsk::Cut)))?;
        let (mut parts, mut surveys) = (Vec::new(), Vec::new());
        for (shard, answers) in shards().zip(terms.into_iter().zip(heads)) {
            let (AdminAnswer::CaughtUp { term }, AdminAnswer::Cut { keeper, head }) = answers
            else {
                return None;
            };
            let head = Head::decode(shard, &head).ok()?;
            // The real command asks the replicas whether the leader had been deposed.
            let is_later = |it: &Host| self.image(*it).term(shard) > term;
            if head.last_entry().term != term || self.keepers().iter().any(is_later) {
                return None;
            }
            let rows = self.pull_rows(Destination::Keeper(keeper), cut, shard)?;
            let mut survey = Survey::new(shard, &view.slots, view.split(), head);
            survey.add(&rows).ok()?;
            surveys.push(survey.finish().ok()?);
            parts.push((head, rows));
        }
        let cut =
            Cut::check(surveys).inspect_err(|_| info!("a backup's cut is inconsistent")).ok()?;
        if let Err(Failure { check, detail }) = self.check_purses_in(&cut, &parts) {
            self.record.fail(&check, detail);
        }
        Some(Backup { view, parts, cut })
    }

    fn pull_rows(&mut self, from: Destination, cut: CutId, shard: ShardId) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        for chunk in 1.. {
            let ask = AdminAsk::Backup(cut, shard, BackupAsk::Rows { chunk });
            match self.ask_all(vec![(from, ask)])?.pop()? {
                AdminAnswer::Rows(Some(more)) => {
                    rows.extend(codec::decode::<Vec<Row>>(&more).ok()?)
                }
                AdminAnswer::Rows(None) => break,
                _ => return None,
            }
        }
        Some(rows)
    }

    /// Asks them side by side. `None` if one has no answer within a second.
    pub fn ask_all(&mut self, asks: Vec<(Destination, AdminAsk)>) -> Option<Vec<AdminAnswer>> {
        let questions = asks.into_iter().map(|(to, ask)| Question::Admin(to, Box::new(ask)));
        let admin =
            |answer| if let Ok(Answer::Admin(answer)) = answer { Some(*answer) } else { None };
        self.ask(PATIENCE, questions).into_iter().map(admin).collect()
    }

    fn restore(&mut self, Backup { view: old, parts, cut }: &Backup) {
        info!(is_splitting = old.split().is_some(), "fault: restore");
        // No real link would let a process of the old history reach the new one.
        self.stop_twin();
        let keepers = self.keepers();
        let names = keepers.iter().map(|keeper| self.world.process(*keeper).name.clone());
        let founders = names.map(|name| node(name.clone(), Role::Keeper, name)).collect();
        let mut view = View {
            history: TimelineId(self.world.dice.random()),
            beginning: Beginning::of_restore(
                Default::default(),
                RestoreKind::Replacement,
                old.beginning.salt(),
                old.beginning.salt().is_none(),
            ),
            services: old.services.clone(),
            ..View::dealt(old.shape.copies, old.slots.clone(), old.split(), founders)
        };
        view.note_restore(RestoreKind::Replacement);
        view.inherit_retention(old.retention);
        view.place_restored(cut.surveys().iter().map(|survey| survey.shard));
        self.outside.doubted.extend(cut.surveys().iter().flat_map(|it| &it.held().effects));
        let (salt, roots) = (old.beginning.salt().unwrap_or_default(), old.slots.roots());
        let decided = cut.decided().flat_map(|part| part.effects(salt, roots));
        self.outside.doubted.extend(decided.map(|effect| effect.key));
        parts.iter().for_each(|(_, rows)| self.outside.inherited.note(rows));
        let view = Arc::new(view);
        let taken = EPOCH + Duration::from_micros(self.world.now.0);
        for &keeper in &keepers {
            self.kill(keeper);
            self.world.break_links(keeper);
            let (mut image, id) = (Image::default(), self.world.process(keeper).id);
            for ((head, rows), survey) in parts.iter().zip(cut.surveys()) {
                if view.placement[&survey.shard].is_held_by(id) {
                    let ends = cut.loose_ends(survey.shard, salt);
                    let log =
                        restored_log(survey.shard, head, &survey.held().effects, &ends, taken);
                    image.fill(survey.shard, head.encode(), rows, log);
                }
            }
            self.swap_disk(keeper, image);
        }
        for client in &mut self.clients {
            let seed = self.world.dice.random();
            *client = Client::new(&mut self.world, client.host, view.clone(), seed);
        }
        self.founding = view;
        keepers.into_iter().for_each(|keeper| self.restart(keeper));
    }
}
