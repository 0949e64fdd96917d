//! Breaks things, from a seed.
//!
//! Several *tracks* run side by side, each a sequence of *episodes* that do some harm and undo it.
//! Together they stay within what the promises cover: one corrupt machine at a time, and one lost
//! disk at a time, which has been rebuilt before the next keeper is touched.

mod bank;
mod corruption;
mod crews;
mod disks;
mod hands;
mod processes;
mod splits;
mod syncs;
mod twins;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tokio::sync::RwLock;
use twinrun_client::proto::view::Role;

use self::disks::Mishap;
use self::hands::Hands;
use super::caller::Caller;
use super::findings::Findings;
use super::{Options, archive};
use crate::Site;
use crate::audit::Banks;

/// How many requests one burst of overload sends at once.
const FLOOD: usize = 40_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultSet {
    /// SIGKILL and a restart: of one node, of two keepers, or of every node at once
    Kill,
    /// SIGSTOP and SIGCONT, and workers that stall
    Pause,
    /// A keeper restarts on an emptied, older, torn or bit-damaged disk
    Disk,
    /// A second process runs under a keeper's name: a clone, or the machine that it replaced
    Twin,
    /// A node is cut off from some or all others, or every worker but one is
    Cut,
    /// A clock is wrong by up to an hour, or those of a whole machine by 8 days
    Skew,
    SlowDisk,
    /// A sync fails on each keeper in turn
    FailedSync,
    /// Every kind of corruption on a worker
    WorkerCorruption,
    /// Every kind of corruption on a keeper
    KeeperCorruption,
    /// Every worker corrupts a few accounts, so that their invocations are rejected
    Epidemic,
    /// Bursts of 40,000 requests at once
    Overload,
    /// Shards split, one after the other, beside the other faults
    Split,
    /// The bank throttles, stalls, loses answers or refuses resends, and an operator settles meanwhile
    Bank,
    /// With --archive, the archive is away for up to 12 s
    Archive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Episode {
    Split,
    Kill(Role),
    KillTwoKeepers,
    KillAll,
    Pause(Role),
    Stall,
    Disk(Mishap),
    /// Every node is killed, and one keeper comes back on an older disk.
    KillAllWithOldDisk,
    LostDiskBesideLaggard,
    Twin {
        is_replaced: bool,
    },
    Cut(Role),
    LoneWorker,
    KeeperWithoutWorkers,
    ShortPool,
    MachineClock,
    Skew(Role),
    SlowDisk,
    FailedSyncs,
    Corrupt(Role),
    Epidemic,
    Overload,
    ArchiveOutage,
}

/// Each episode with its set and its weight.
type Track = &'static [(FaultSet, Episode, u32)];

const KEEPERS: Track = &[
    (FaultSet::Kill, Episode::Kill(Role::Keeper), 8),
    (FaultSet::Kill, Episode::KillTwoKeepers, 1),
    (FaultSet::Kill, Episode::KillAll, 1),
    (FaultSet::Pause, Episode::Pause(Role::Keeper), 10),
    (FaultSet::Disk, Episode::Disk(Mishap::Emptied), 2),
    (FaultSet::Disk, Episode::Disk(Mishap::Older), 2),
    (FaultSet::Disk, Episode::Disk(Mishap::Torn), 2),
    (FaultSet::Disk, Episode::Disk(Mishap::Damaged), 2),
    (FaultSet::Disk, Episode::KillAllWithOldDisk, 1),
    (FaultSet::Disk, Episode::LostDiskBesideLaggard, 2),
    (FaultSet::Twin, Episode::Twin { is_replaced: false }, 2),
    (FaultSet::Twin, Episode::Twin { is_replaced: true }, 2),
    (FaultSet::Cut, Episode::Cut(Role::Keeper), 6),
    (FaultSet::Cut, Episode::LoneWorker, 1),
    (FaultSet::Cut, Episode::KeeperWithoutWorkers, 1),
    (FaultSet::Cut, Episode::ShortPool, 1),
    (FaultSet::Skew, Episode::Skew(Role::Keeper), 3),
    (FaultSet::Skew, Episode::MachineClock, 2),
    (FaultSet::SlowDisk, Episode::SlowDisk, 3),
    (FaultSet::FailedSync, Episode::FailedSyncs, 2),
    (FaultSet::KeeperCorruption, Episode::Corrupt(Role::Keeper), 24),
];
const WORKERS: Track = &[
    (FaultSet::Kill, Episode::Kill(Role::Worker), 4),
    (FaultSet::Pause, Episode::Pause(Role::Worker), 4),
    (FaultSet::Pause, Episode::Stall, 1),
    (FaultSet::Cut, Episode::Cut(Role::Worker), 2),
    (FaultSet::Skew, Episode::Skew(Role::Worker), 2),
];
const CORRUPT_WORKERS: Track = &[
    (FaultSet::WorkerCorruption, Episode::Corrupt(Role::Worker), 40),
    (FaultSet::Epidemic, Episode::Epidemic, 1),
];
const FLOODS: Track = &[(FaultSet::Overload, Episode::Overload, 1)];
const SPLITS: Track = &[(FaultSet::Split, Episode::Split, 1)];
const OUTAGES: Track = &[(FaultSet::Archive, Episode::ArchiveOutage, 1)];

/// Each track, and how many milliseconds it rests between episodes.
const TRACKS: [(Track, Range<u64>); 7] = [
    (KEEPERS, 500..3000),
    (WORKERS, 200..2500),
    (CORRUPT_WORKERS, 10..300),
    (FLOODS, 15_000..60_000),
    (WORKERS, 2000..8000),
    (SPLITS, 1000..10_000),
    (OUTAGES, 3000..15_000),
];

/// All that the nemesis did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Harm {
    /// Kills, pauses and restarts on a bad disk. A kill of several nodes at once counts as one.
    pub process_faults: BTreeMap<String, u64>,
    pub other_faults: BTreeMap<String, u64>,
    /// How often each kind fired, by the nodes' own count.
    pub corruptions: BTreeMap<String, u64>,
    pub quarantines: u64,
    pub slowest_recovery_s: f64,
}

pub struct Nemesis<'a> {
    hands: Hands<'a>,
    caller: &'a Caller,
    findings: &'a Findings,
    harm: Mutex<Harm>,
    /// Shared by episodes that pick a victim, and held alone by those that touch every node.
    stage: RwLock<()>,
    /// Held while any machine is corrupt.
    corrupting: tokio::sync::Mutex<()>,
    /// The only workers that may be quarantined.
    ever_corrupt: Mutex<BTreeSet<String>>,
    /// The keeper of whose disk there is an older copy.
    backed_up: Mutex<Option<String>>,
    /// The keeper that is meant to end by itself.
    doomed: Mutex<Option<String>>,
}

/// One track's source of choices.
struct Dice(ChaCha8Rng);

impl Dice {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.0).expect("there is a choice")
    }

    async fn wait(&mut self, ms: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.0.random_range(ms))).await;
    }
}

impl<'a> Nemesis<'a> {
    pub fn new(site: &'a Site, caller: &'a Caller, findings: &'a Findings) -> anyhow::Result<Self> {
        let (harm, stage, corrupting, ever_corrupt, backed_up) = Default::default();
        let hands = Hands::new(site, caller.client())?;
        Ok(Self {
            hands,
            caller,
            findings,
            harm,
            stage,
            corrupting,
            ever_corrupt,
            backed_up,
            doomed: Mutex::default(),
        })
    }

    /// How many process faults and corruptions there have been.
    pub fn progress(&self) -> (u64, u64) {
        let harm = self.harm.lock();
        (harm.process_faults.values().sum(), harm.corruptions.values().sum())
    }

    /// A kill is the only thing that the nemesis does to the cluster that may leave a payout in doubt.
    pub fn kills(&self) -> Vec<(String, twinrun_client::proto::Timestamp)> {
        self.hands.killed.lock().clone()
    }

    /// Returns with every node running and no fault left.
    pub async fn run(
        &self,
        options: &Options,
        banks: &Banks,
        start: Instant,
    ) -> anyhow::Result<Harm> {
        let end = start + options.duration;
        let tracks = TRACKS.into_iter().enumerate().map(|(number, (track, rest))| {
            let mut rng = ChaCha8Rng::seed_from_u64(!options.seed);
            rng.set_stream(number as u64);
            self.follow(track, &options.faults, rest, Dice(rng), end)
        });
        let until_the_end = async {
            let bank = async {
                match options.faults.contains(&FaultSet::Bank) {
                    true => {
                        self.trouble_bank(banks, Dice(ChaCha8Rng::seed_from_u64(options.seed)), end)
                            .await
                    }
                    false => Ok(()),
                }
            };
            tokio::try_join!(try_join_all(tracks), bank)?;
            tokio::time::sleep_until(end.into()).await;
            anyhow::Ok(())
        };
        tokio::select! {
            ended = until_the_end => ended?,
            failed = self.watch() => failed?,
        }
        for node in self.hands.names(Role::Keeper).iter().chain(&self.hands.names(Role::Worker)) {
            self.hands.heal(node).await?;
        }
        self.await_keepers().await?;
        Ok(self.harm.lock().clone())
    }

    async fn follow(
        &self,
        track: Track,
        sets: &[FaultSet],
        rest: Range<u64>,
        mut dice: Dice,
        end: Instant,
    ) -> anyhow::Result<()> {
        let chosen: Vec<_> = track.iter().filter(|(set, ..)| sets.contains(set)).collect();
        while tokio::time::timeout_at(end.into(), dice.wait(rest.clone())).await.is_ok()
            && Instant::now() < end
            && let Ok(&&(_, episode, _)) = chosen.choose_weighted(&mut dice.0, |(.., it)| *it)
        {
            self.play(episode, &mut dice).await?;
            if track == KEEPERS {
                self.await_keepers().await?;
            }
        }
        Ok(())
    }

    async fn play(&self, episode: Episode, dice: &mut Dice) -> anyhow::Result<()> {
        match episode {
            Episode::Kill(role) => self.kill(role, dice).await,
            Episode::KillTwoKeepers => self.kill_two_keepers(dice).await,
            Episode::KillAll => self.kill_all(None, dice).await,
            Episode::Pause(role) => self.pause(role, dice).await,
            Episode::Stall => self.stall(dice).await,
            Episode::Disk(mishap) => self.lose_disk(mishap, dice).await,
            Episode::KillAllWithOldDisk => {
                let keeper = self.keeper_with_backup(dice).await?;
                self.kill_all(Some(&keeper), dice).await
            }
            Episode::LostDiskBesideLaggard => self.lose_disk_beside_laggard(dice).await,
            Episode::Twin { is_replaced } => self.run_twice(is_replaced, dice).await,
            Episode::Cut(role) => self.cut(role, dice).await,
            Episode::LoneWorker => self.leave_one_worker(dice).await,
            Episode::KeeperWithoutWorkers => self.cut_keeper_from_workers(dice).await,
            Episode::ShortPool => self.corrupt_short_pool(dice).await,
            Episode::MachineClock => self.skew_machine(dice).await,
            Episode::Skew(role) => self.skew(role, dice).await,
            Episode::SlowDisk => self.slow_disk(dice).await,
            Episode::FailedSyncs => self.fail_syncs(dice).await,
            Episode::Corrupt(Role::Worker) => self.corrupt_worker(dice).await,
            Episode::Corrupt(Role::Keeper) => self.corrupt_keeper(dice).await,
            Episode::Split => self.split(dice).await,
            Episode::Epidemic => self.epidemic(dice).await,
            Episode::ArchiveOutage => self.hide_archive(dice).await,
            Episode::Overload => {
                self.count_other("overload".into());
                self.caller.flood(FLOOD);
                Ok(())
            }
        }
    }

    async fn hide_archive(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let Some(folder) = archive::folder(self.hands.site) else { return Ok(()) };
        let outage = async {
            self.count_other("archive outage".into());
            self.hands.note(format_args!("the archive is away"));
            dice.wait(100..12_000).await;
            self.hands.note(format_args!("the archive is back"));
        };
        archive::hide_during(&folder, outage).await
    }

    fn count_process_fault(&self, what: String) {
        *self.harm.lock().process_faults.entry(what).or_default() += 1;
    }

    fn count_other(&self, what: String) {
        *self.harm.lock().other_faults.entry(what).or_default() += 1;
    }
}
