//! Episodes in which a keeper restarts on a disk that is not as it left it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use twinrun_client::proto::view::Role;
use twinrun_local::Signal;
use walkdir::WalkDir;

use super::{Dice, Nemesis};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Emptied,
    Older,
    /// Some files have lost the end of what was written to them.
    Torn,
    /// Some files have a flipped bit.
    Damaged,
}

impl Nemesis<'_> {
    pub(super) async fn lose_disk(&self, mishap: Mishap, dice: &mut Dice) -> anyhow::Result<()> {
        let keeper = match mishap {
            Mishap::Older => self.keeper_with_backup(dice).await?,
            _ => self.hands.pick(Role::Keeper, dice).to_owned(),
        };
        let (_stage, dir) = (self.stage.read().await, self.hands.data_dir(&keeper)?);
        self.count_process_fault(format!("restart a keeper, disk {mishap:?}").to_lowercase());
        self.hands.kill(&[&keeper])?;
        self.hands.note(format_args!("{keeper}: disk {mishap:?}"));
        let mut rng = ChaCha8Rng::from_rng(&mut dice.0);
        match mishap {
            Mishap::Older => self.restore(&keeper).await?,
            Mishap::Emptied => spawn_blocking(|| fs::remove_dir_all(dir)).await??,
            Mishap::Torn => spawn_blocking(move || spoil(&dir, &mut rng, tear)).await??,
            Mishap::Damaged => spawn_blocking(move || spoil(&dir, &mut rng, flip_a_bit)).await??,
        }
        self.hands.start(&keeper)?;
        // Half the time the next older disk is minutes old, and the logs have moved past it.
        if matches!(mishap, Mishap::Older) && dice.0.random() {
            self.await_keepers().await?;
            self.back_up(dice).await?;
        }
        Ok(())
    }

    /// Two keepers that both lack the latest commits would make a quorum, if they did not wait for
    /// the third.
    pub(super) async fn lose_disk_beside_laggard(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _stage = self.stage.write().await;
        let [laggard, loser, holder] = [(); 3].map(|()| self.hands.pick(Role::Keeper, dice));
        self.count_process_fault("restart a keeper, disk emptied, beside one that lags".into());
        self.hands.signal(&laggard, Signal::STOP)?;
        dice.wait(800..2000).await;
        // Killed, so that what waits in its sockets does not bring it up to date.
        self.hands.kill(&[&laggard, &loser])?;
        self.hands.signal(&holder, Signal::STOP)?;
        let dir = self.hands.data_dir(&loser)?;
        spawn_blocking(|| fs::remove_dir_all(dir)).await??;
        self.hands.start(&laggard)?;
        self.hands.start(&loser)?;
        dice.wait(1500..3500).await;
        self.hands.signal(&holder, Signal::CONT)
    }

    /// Makes an older copy if there is none, and lets the keeper acknowledge more after it.
    pub(super) async fn keeper_with_backup(&self, dice: &mut Dice) -> anyhow::Result<String> {
        let earlier = self.backed_up.lock().clone();
        if let Some(keeper) = earlier {
            return Ok(keeper);
        }
        let stage = self.stage.read().await;
        let keeper = self.back_up(dice).await?;
        drop(stage);
        self.await_keepers().await?;
        dice.wait(200..2000).await;
        Ok(keeper)
    }

    /// The caller must be on the stage. An episode that has it to itself may keep a keeper cut off
    /// until a change is confirmed, and a restart just then stops the directory until that cut ends.
    async fn back_up(&self, dice: &mut Dice) -> anyhow::Result<String> {
        let keeper = self.hands.pick(Role::Keeper, dice);
        let dir = self.hands.data_dir(&keeper)?;
        self.count_process_fault("kill a keeper".into());
        self.hands.kill(&[&keeper])?;
        spawn_blocking(move || copy_tree(&dir, &backup_of(&dir))).await??;
        *self.backed_up.lock() = Some(keeper.to_owned());
        self.hands.start(&keeper)?;
        Ok(keeper.to_owned())
    }

    pub(super) async fn restore(&self, keeper: &str) -> anyhow::Result<()> {
        let dir = self.hands.data_dir(keeper)?;
        *self.backed_up.lock() = None;
        let swap = move || fs::remove_dir_all(&dir).and_then(|()| fs::rename(backup_of(&dir), dir));
        Ok(spawn_blocking(swap).await??)
    }
}

fn backup_of(dir: &Path) -> PathBuf {
    dir.with_extension("older")
}

/// A keeper starts on the copy unchecked, as on a volume that has been rolled back.
pub(super) fn copy_tree(from: &Path, to: &Path) -> anyhow::Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let copy = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir(copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(twinrun_local::disguise_as_original(to)?)
}

/// Harms a few files. Each top-level entry is as likely as another, so the log is often among them.
fn spoil(
    dir: &Path,
    rng: &mut ChaCha8Rng,
    harm: fn(&File, u64, &mut ChaCha8Rng) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    for part in WalkDir::new(dir).min_depth(1).max_depth(1).sort_by_file_name() {
        let entries = WalkDir::new(part?.path()).sort_by_file_name().into_iter().flatten();
        let files: Vec<_> = entries.filter(|entry| entry.file_type().is_file()).collect();
        let count = rng.random_range(0..3);
        for entry in files.choose_multiple(rng, count).collect::<Vec<_>>() {
            let bytes = fs::read(entry.path())?;
            // A log segment is filled with zeros before it is used.
            if let Some(last) = bytes.iter().rposition(|byte| *byte != 0) {
                let file = File::options().read(true).write(true).open(entry.path())?;
                harm(&file, last as u64 + 1, rng)?;
            }
        }
    }
    Ok(())
}

fn tear(file: &File, written: u64, rng: &mut ChaCha8Rng) -> std::io::Result<()> {
    let lost = rng.random_range(1..=written.min(1 << 20));
    if rng.random() {
        file.set_len(written - lost)
    } else {
        file.write_all_at(&vec![0; lost as usize], written - lost)
    }
}

fn flip_a_bit(file: &File, written: u64, rng: &mut ChaCha8Rng) -> std::io::Result<()> {
    let (at, mut byte) = (rng.random_range(0..written), [0]);
    file.read_exact_at(&mut byte, at)?;
    file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], at)
}
