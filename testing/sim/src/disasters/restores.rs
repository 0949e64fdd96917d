//! The disasters that end in `twinrun restore --replaces`.

use std::time::Duration;

use rand::Rng;
use tracing::info;
use twinrun_archive::{Later, Recovery};
use twinrun_backup::Backup;
use twinrun_proto::{Moment, Timestamp};

use super::SECOND;
use crate::archive::TIME_TO_ARCHIVE;
use crate::audit::unfinished;
use crate::plan::pick;
use crate::restores::scratch_folder;
use crate::{Cluster, Failure, Feature, marks};

/// A cut that can be restored, and that has all which was acknowledged by `since`.
#[derive(Clone, Copy)]
pub(super) struct Point {
    since: Moment,
    cut: Timestamp,
}

/// The flags of a restore from the archive.
#[derive(Clone, Copy, Debug, Default)]
struct Flags {
    until: Option<Timestamp>,
    ended: Option<Timestamp>,
}

impl Cluster {
    pub(super) fn restore_old_backup(&mut self) -> Result<(), Failure> {
        let folder = scratch_folder();
        let try_once = |_| {
            self.stir();
            Some(self.world.now).zip(self.back_up(&folder, |_| {}))
        };
        let made = (0..50).find_map(try_once);
        let (since, backup) = made.ok_or_else(|| unfinished((), "no backup is made"))?;
        self.pay_on();
        self.stop_for_good();
        self.replace_by(&backup, since, false);
        Ok(())
    }

    pub(super) fn restore_lost_site(&mut self) -> Result<(), Failure> {
        let point = self.await_point()?;
        self.let_standby_catch_up();
        self.pay_on();
        let mut flags = Flags { until: self.world.happens(0.5).then_some(point.cut), ended: None };
        // Otherwise it is only cut off from its operator, and runs on after the fence.
        if self.world.happens(0.6) {
            flags.ended = self.world.happens(0.7).then_some(self.wall_clock(0));
            self.stop_for_good();
        }
        self.restore_archive(flags, point.since, true)
    }

    /// Callers go on as if nothing had happened, for as long as the operator takes to notice.
    pub(super) fn roll_back(&mut self) -> Result<(), Failure> {
        self.await_point()?;
        self.let_replicas_catch_up()?;
        self.stir();
        let disks = Vec::from_iter(self.keepers().into_iter().map(|it| (it, self.image(it))));
        self.pay_on();
        // No cluster can miss the commits that neither its disks nor its archive have.
        self.hold_clients(true);
        let point = self.await_point()?;

        info!("fault: every disk is rolled back");
        disks.into_iter().for_each(|(keeper, disk)| self.swap_disk(keeper, disk));
        self.hold_clients(true);
        self.run_for(SECOND);
        self.hold_clients(false);
        self.keepers().into_iter().for_each(|keeper| self.restart(keeper));
        self.load(8, Duration::ZERO, 5 * SECOND);
        self.repeat_latest_keys(40, 5 * SECOND);
        self.run_for(8 * SECOND);
        self.stop_for_good();
        self.restore_archive(Flags { until: Some(point.cut), ended: None }, point.since, true)
    }

    /// No keeper can reach the archive to mark it, so it ends as if the site had been lost then.
    pub(super) fn restore_given_up_archive(&mut self) -> Result<(), Failure> {
        let point = self.await_point()?;
        self.stir();
        self.turn_archive_off()?;
        self.pay_on();
        // The operator's word is trusted if it is about as late as the last cut.
        self.run_for(16 * SECOND);
        let ended = self.world.happens(0.5).then_some(self.wall_clock(0));
        self.stop_for_good();
        self.plan.features.insert(Feature::Archive);
        self.restore_archive(Flags { until: None, ended }, point.since, false)
    }

    /// After a recovery that has lost archived commits, the manual leaves two times to choose from.
    pub(super) fn restore_if_archive_has_more(&mut self, before: Point) -> Result<(), Failure> {
        let now = Some(self.wall_clock(0));
        let has_judged = |it: &Cluster| {
            let announced = it.outside.archive.announced;
            announced.needs_restore || announced.restorable_to > now
        };
        if !self.run_until(TIME_TO_ARCHIVE, has_judged) {
            return Err(unfinished(self.outside.archive.announced, "the archive does not go on"));
        } else if !self.outside.archive.announced.needs_restore {
            return Ok(());
        }
        // For a base of the books as they are now.
        self.run_for(10 * SECOND);
        let times = [before.cut, self.wall_clock(3_600_000)];
        let until = Some(pick(&mut self.world.dice, &times));
        let ended = self.world.happens(0.5).then_some(self.wall_clock(0));
        self.stop_for_good();
        self.restore_archive(Flags { until, ended }, before.since, true)
    }

    /// Coins are on their way meanwhile.
    pub(super) fn await_point(&mut self) -> Result<Point, Failure> {
        self.stir();
        let (since, period) = (self.world.now, self.plan.cut_every);
        self.load(16, Duration::ZERO, period);
        let cut = self.await_archive().then_some(self.outside.archive.announced.restorable_to);
        Ok(Point {
            since,
            cut: cut.flatten().ok_or_else(|| unfinished((), "no cut can be restored"))?,
        })
    }

    fn restore_archive(
        &mut self,
        flags: Flags,
        since: Moment,
        is_complete: bool,
    ) -> Result<(), Failure> {
        info!(?flags, "operator: restores from the archive");
        let (location, folder) = (self.outside.archive.location(), scratch_folder());
        let (timeline, standby) = (self.founding.history.to_string(), self.stop_standby());
        let replayed = marks::aside(|| {
            let plan = Recovery::plan_in(location, Some(&timeline), flags.until)?;
            let plan = standby.iter().try_fold(plan, |plan, it| plan.with_standby(it.path()))?;
            let mut plan = plan.of_cluster_that_ended(flags.ended);
            let (backup, later) = plan.replace(Later::List)?;
            backup.into_files(folder.path()).map(|backup| (backup, later))
        });
        let (backup, later) = replayed
            .map_err(|why| unfinished(format_args!("{why:#}"), "the archive is not restored"))?;
        if !later.is_empty() {
            info!("operator: is shown later effects");
        }
        if self.workers().into_iter().any(|worker| self.world.process(worker).is_alive()) {
            let cannot_see_fence = self.world.dice.random();
            self.set_archive_down(cannot_see_fence);
            self.stir();
            self.run_for(2 * SECOND);
            self.stop_for_good();
        }
        self.replace_by(&backup, since, is_complete);
        Ok(())
    }

    fn stop_for_good(&mut self) {
        info!("fault: the cluster ends");
        self.nodes().into_iter().for_each(|node| self.kill(node));
        self.hold_clients(true);
    }

    fn replace_by(&mut self, backup: &Backup, since: Moment, is_archived: bool) {
        self.note_loss(since, crate::coins::Remains::Cut, is_archived);
        let outage = pick(&mut self.world.dice, &[1, 1, 20]) * SECOND;
        self.run_for(outage);
        self.set_archive_down(false);
        self.restore(backup);
        self.hold_clients(false);
        self.workers().into_iter().for_each(|worker| self.restart(worker));
    }
}
