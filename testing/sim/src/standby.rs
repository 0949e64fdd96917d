//! The real warm standby, which follows the archive into a real folder while a disaster draws near.
//!
//! It draws nothing from the world's dice, and what it logs depends on real time and is not counted. So a
//! seed's run is the same with it as without.

use std::time::Duration;

use tempfile::TempDir;
use tracing::info;
use twinrun_archive::{Setback, Standby};
use twinrun_proto::Moment;

use crate::restores::scratch_folder;
use crate::{Cluster, marks};

const LOOK_EVERY: Duration = Duration::from_millis(700);
/// It is killed after every so many looks.
const LOOKS_PER_LIFE: u64 = 5;

pub(crate) struct Site {
    /// It is dropped before its folder.
    process: Option<Standby>,
    folder: TempDir,
    looks: u64,
    look_at: Moment,
}

impl Cluster {
    /// Every other seed goes without one.
    pub(crate) fn start_standby(&mut self) {
        let site = || Site {
            process: None,
            folder: scratch_folder(),
            looks: 0,
            look_at: Moment::default(),
        };
        self.outside.archive.standby = self.plan.seed.is_multiple_of(2).then(site);
    }

    pub(crate) fn tend_standby(&mut self) {
        if self.outside.archive.standby.as_ref().is_some_and(|it| it.look_at <= self.world.now) {
            self.let_standby_catch_up();
        }
    }

    pub(crate) fn let_standby_catch_up(&mut self) {
        let (location, timeline) = (self.outside.archive.location(), self.founding.history);
        let has_cut = self.outside.archive.announced.cut.is_some();
        let Some(site) = self.outside.archive.standby.as_mut().filter(|_| has_cut) else { return };
        (site.looks, site.look_at) = (site.looks + 1, self.world.now + LOOK_EVERY);
        site.process.take_if(|_| site.looks.is_multiple_of(LOOKS_PER_LIFE));
        let standby = site.process.get_or_insert_with(|| {
            Standby::open(location, Some(&timeline.to_string()), site.folder.path())
                .expect("the archive has a cut")
        });
        if let Err(Setback::Final(why)) = marks::aside(|| standby.catch_up()) {
            self.record.fail("Standby", format!("it stops following: {why:#}"));
        }
    }

    /// Kills it, and gives its folder if it has ever run.
    pub(crate) fn stop_standby(&mut self) -> Option<TempDir> {
        let Site { folder, .. } = self.outside.archive.standby.take().filter(|it| it.looks > 0)?;
        info!("operator: promotes the standby");
        Some(folder)
    }
}
