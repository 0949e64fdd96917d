//! The operations that lose commits, each in the middle of the coins' journeys.
//!
//! The tariffs and the dockets go on too, and the other workloads rest. All their work has ended before, so the audit still holds them to
//! every answer that they were given.

mod aftermath;
mod lost_disks;
mod restores;

use std::time::Duration;

use clap::ValueEnum;
use rand::Rng;
use tracing::info;

use crate::coins::Leeway;
use crate::plan::{pick, some_of};
use crate::{Cluster, Failure, Feature, Trouble, nemesis};

const SECOND: Duration = Duration::from_secs(1);

/// None of these harms a disk or corrupts a machine, which beside a disaster would be one fault too many.
const MILD_TROUBLES: &[Trouble] = &[
    Trouble::KeeperCrash,
    Trouble::Split,
    Trouble::Split,
    Trouble::Evacuation,
    Trouble::Deployment,
    Trouble::WorkerCrash,
    Trouble::Isolation,
    Trouble::BankGateway,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Disaster {
    /// Two keepers lose their disks while the third lags, and an operator recovers their shards.
    LostDisks,
    /// The keepers move to copies of their disks, which were made at different moments.
    MovedDisks,
    /// The cluster is restored from a backup, after which it had paid on.
    OldBackup,
    /// The cluster is restored from its archive, to the end or to an earlier time.
    LostSite,
    /// Every disk goes back to one earlier moment, and the archive does not.
    Rollback,
    /// The archive is turned off, and the cluster pays on. It is then restored from that archive.
    GivenUpArchive,
}

impl Disaster {
    pub fn needs_archive(self) -> bool {
        matches!(self, Self::LostSite | Self::Rollback | Self::GivenUpArchive)
    }
}

/// How the operator treats the bank's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Care {
    /// It resumes the bank as soon as the cluster lets it. No timer outlasts the disaster then, so the
    /// cluster alone must stop every repeat.
    Hasty,
    /// It lets all timers ring first, and withholds each request that the bank has seen.
    Thorough,
}

impl Cluster {
    /// Ends with a cluster that serves and pays again, and whose lists are empty.
    pub fn survive(&mut self, disaster: Disaster) -> Result<(), Failure> {
        // Some work of every kind, none of which may be lost.
        self.fund();
        self.load(10, Duration::ZERO, SECOND / 10);
        self.audit()?;

        let care = pick(&mut self.world.dice, &[Care::Hasty, Care::Thorough]);
        info!(?care, "fault: a disaster begins: {disaster:?}");
        let longest_delay = if care == Care::Hasty { SECOND } else { 30 * SECOND };
        self.record.coins.leeway = Leeway { longest_delay, has_late_inline_effects: true };
        self.record.coins.are_alone = true;
        self.record.coins.note_rest();
        if disaster == Disaster::LostSite {
            self.start_standby();
        }
        self.work_a_while();
        match disaster {
            Disaster::LostDisks => self.suffer_and_recover(Self::lose_disks)?,
            Disaster::MovedDisks => self.suffer_and_recover(Self::move_to_torn_copies)?,
            Disaster::OldBackup => self.restore_old_backup()?,
            Disaster::LostSite => self.restore_lost_site()?,
            Disaster::Rollback => self.roll_back()?,
            Disaster::GivenUpArchive => self.restore_given_up_archive()?,
        }
        self.mend(care)?;
        (self.record.coins.leeway, self.record.coins.are_alone) = Default::default();
        self.outwait_doubted_tickets();
        self.check_tariffs_after_disaster()?;
        self.check_dockets_after_disaster()
    }

    /// Coins travel under a few troubles, all of which have ended when it returns.
    fn work_a_while(&mut self) {
        let dice = &mut self.world.dice;
        let (mut troubles, rounds) = (some_of(dice, MILD_TROUBLES, 0.3), dice.random_range(0..4));
        troubles.extend(self.plan.has(Feature::Archive).then_some(Trouble::ArchiveOutage));
        let usual = std::mem::replace(&mut self.plan.troubles, troubles);
        nemesis::strike(self, rounds);
        self.plan.troubles = usual;
    }

    /// Starts coins, and returns while some are at each stage of their ways.
    fn stir(&mut self) {
        let span = SECOND / pick(&mut self.world.dice, &[1, 4, 20]);
        self.load(16, Duration::ZERO, span);
        let into_span = span.mul_f32(self.world.dice.random_range(0.3..1.3));
        self.run_for(into_span);
    }

    /// What a cluster does in the commits that it will lose.
    fn pay_on(&mut self) {
        self.stir();
        if self.outside.deduplicates && self.world.happens(0.5) {
            self.end_deduplication();
        }
        if self.world.happens(0.5) {
            self.work_a_while();
            self.stir();
        }
    }
}
