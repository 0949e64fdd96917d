//! Episodes in which two processes run under one keeper's name.

use std::fs;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use twinrun_client::proto::view::Role;
use twinrun_local::Signal;

use super::disks::copy_tree;
use super::watch::POLL;
use super::{Dice, Nemesis};

/// How long the status must name a disk before the operator acts.
const NAMED_FOR: Duration = Duration::from_secs(10);

impl Nemesis<'_> {
    /// The second process runs on a copy of the keeper's disk. If the keeper `is_replaced`, the first
    /// starts again on an empty one. The others are paused in turn, so that each may take a side.
    pub(super) async fn run_twice(&self, is_replaced: bool, dice: &mut Dice) -> anyhow::Result<()> {
        let (_stage, keeper) = (self.stage.read().await, self.hands.pick(Role::Keeper, dice));
        let what = if is_replaced { "a replaced keeper's old machine" } else { "a keeper's clone" };
        self.count_process_fault(format!("boot {what}"));
        let dir = self.hands.data_dir(&keeper)?;
        let copy = dir.with_extension("twin");
        self.hands.kill(&[&keeper])?;
        if is_replaced {
            fs::rename(&dir, &copy)?;
        } else {
            let copy = copy.clone();
            spawn_blocking(move || copy_tree(&dir, &copy)).await??;
        }
        self.hands.start(&keeper)?;
        dice.wait(0..1500).await;

        self.hands.note(format_args!("{}: {what} boots", &*keeper));
        let twin = self.hands.site.processes()?.start_twin(&keeper, &copy)?;
        for _ in 0..dice.pick(&[2, 4]) {
            let other = self.hands.pick(Role::Keeper, dice);
            self.hands.signal(&other, Signal::STOP)?;
            dice.wait(300..1000).await;
            self.hands.signal(&other, Signal::CONT)?;
        }
        drop(twin);
        spawn_blocking(|| fs::remove_dir_all(copy)).await??;
        tokio::select! {
            recovered = self.await_keepers() => recovered,
            () = self.await_naming_as_old(&keeper), if !is_replaced => self.set_disk_aside(&keeper).await,
        }
    }

    /// If the twin won an election beside one keeper, the process that is left lacks it, as an old disk
    /// would. The shard then stops, and names that process.
    async fn await_naming_as_old(&self, keeper: &str) {
        let (advice, mut unnamed_at) = (format!("or {keeper}'s is old"), Instant::now());
        while unnamed_at.elapsed() < NAMED_FOR {
            sleep(POLL).await;
            let waiting = self.hands.admin.cluster().await.map(|cluster| cluster.recovering);
            if !waiting.is_ok_and(|all| all.iter().any(|it| it.waits_for.contains(&advice))) {
                unnamed_at = Instant::now();
            }
        }
    }

    async fn set_disk_aside(&self, keeper: &str) -> anyhow::Result<()> {
        self.count_other("set aside a disk that lacks its twin's election".into());
        self.hands.kill(&[keeper])?;
        let dir = self.hands.data_dir(keeper)?;
        spawn_blocking(|| fs::remove_dir_all(dir)).await??;
        self.hands.start(keeper)
    }
}
