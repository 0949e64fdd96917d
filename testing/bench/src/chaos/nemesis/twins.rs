//! Episodes in which two processes run under one keeper's name.

use std::fs;

use tokio::task::spawn_blocking;
use twinrun_client::proto::view::Role;
use twinrun_local::Signal;

use super::disks::copy_tree;
use super::{Dice, Nemesis};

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
        Ok(spawn_blocking(|| fs::remove_dir_all(copy)).await??)
    }
}
