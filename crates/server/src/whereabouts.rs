//! Whether a keeper's data directory is at home, and the recording of a new home.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use tokio::time::sleep;
use twinrun_net::{Identity, Node};
use twinrun_proto::{Seal, Timestamp};

use crate::Args;
use crate::data_dir::{DataDir, HomeRecord, boot_seal, machine_seal};

const AWAIT_VOTES_EVERY: Duration = Duration::from_millis(20);
/// The devices under a mounted volume can be replaced, one by one or all at once.
const LOOK_EVERY: Duration = Duration::from_secs(10);
const NO_SERIAL: &str = "its volume has no serial number, so a reboot cannot be told from a copy of \
    the whole volume, and may need `twinrun disk moved`; give the keeper --machine-id-file";

/// What a keeper found at its start. Clones share everything.
#[derive(Clone)]
pub(crate) struct Whereabouts {
    data_dir: DataDir,
    machine: Option<Seal>,
    boot: Option<Seal>,
    /// Why the directory is taken for a copy, if it is.
    pub away: Option<&'static str>,
    /// Whether the directory belonged to a timeline before this start.
    pub has_timeline: bool,
    /// Whose data the directory must hold. A copy may be opened with another cluster's credentials.
    pub owner: Identity,
    /// Set while the directory is away or was called moved, and its new home has not been recorded.
    pub probation: Arc<AtomicBool>,
}

impl Whereabouts {
    /// Writes nothing.
    pub fn find(args: &Args, data_dir: &DataDir, node: &Node) -> anyhow::Result<Self> {
        let machine = args.machine_id_file.as_deref().map(machine_seal).transpose()?;
        let (recorded, mut owner) = (data_dir.recorded_home()?, node.identity());
        // A copy on another machine cannot take the place of a keeper at a loopback address.
        let is_local = node.address().parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback());
        let boot = if is_local { None } else { boot_seal()? };
        let away = match &recorded {
            Some(record) => record.difference(&data_dir.present_home(machine)?, boot),
            None if data_dir.has_home_file()? => Some("its file `home` is damaged"),
            None if data_dir.has_had_home()? => Some("its file `home` is missing"),
            // A restore leaves none, and neither did release 0.4 or earlier.
            None => None,
        };
        if away.is_some() {
            owner.cluster = data_dir.owning_cluster()?.unwrap_or(owner.cluster);
        }
        ensure!(
            recorded.and_then(HomeRecord::copy_since).is_none()
                || owner.cluster != node.identity().cluster,
            "{} was opened by `twinrun disk copied`, and must never join the cluster that it came \
             from; start this keeper on its own disk, or on an empty one",
            args.data_dir.display()
        );
        let probation = Arc::new(away.is_some().into());
        Ok(Self {
            data_dir: data_dir.clone(),
            machine,
            boot,
            away,
            has_timeline: true,
            owner,
            probation,
        })
    }

    /// For a directory that belongs to no timeline, and so has nothing that a copy could fork.
    pub fn disregard_home(&mut self) {
        (self.has_timeline, self.away, self.probation) = (false, None, Arc::default());
    }

    /// An operator's word does not show that this copy has all that its original had. So it counts as a
    /// replaced disk, and a shard with two of those waits for a forced recovery.
    pub fn put_on_probation(&self) {
        self.probation.store(true, Ordering::Relaxed);
    }

    /// Makes the present place the directory's home. It writes only if that is news.
    fn settle(&self) -> anyhow::Result<()> {
        let home = HomeRecord::new(self.data_dir.present_home(self.machine)?, self.boot);
        if self.data_dir.recorded_home()?.as_ref() != Some(&home) {
            self.data_dir.record_home(&home)?;
        }
        self.probation.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// A full disk must not keep a keeper from starting, and the next attempt may succeed.
    pub fn try_to_settle(&self) {
        if let Err(error) = self.settle() {
            tracing::warn!(error = format!("{error:#}"), "cannot record the data directory's home");
        }
    }

    /// Returns when the directory was first marked, which a restart does not change.
    pub fn mark_as_copy(&self, now: Timestamp) -> anyhow::Result<Timestamp> {
        let since = self.data_dir.recorded_home()?.and_then(HomeRecord::copy_since).unwrap_or(now);
        self.data_dir.record_home(&HomeRecord::CopySince(since))?;
        self.probation.store(false, Ordering::Relaxed);
        Ok(since)
    }

    /// What an operator should know if copies of this directory may go unnoticed.
    pub fn caveat(&self) -> anyhow::Result<Option<&'static str>> {
        let home = self.data_dir.present_home(self.machine)?;
        Ok((!home.tells_volumes_apart()).then_some(NO_SERIAL))
    }

    /// Never returns. A disk that has been admitted is the faulty one of its shards until it
    /// `votes` in all of them. It gets its home only then, so no second disk is admitted before.
    pub async fn keep_recorded(self, votes: impl Fn() -> bool) {
        let folder = self.data_dir.present_folder();
        loop {
            if self.probation.load(Ordering::Relaxed) {
                while !votes() {
                    sleep(AWAIT_VOTES_EVERY).await;
                }
            }
            // The keeper exits if another folder takes this one's path, and that may be a copy.
            if folder.check_in_place().is_ok() {
                let this = self.clone();
                _ = tokio::task::spawn_blocking(move || this.try_to_settle()).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
