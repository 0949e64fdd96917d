//! The file `home`, and the facts that it records. [`twinrun_keeper::arrival`] says what they are for.

mod serials;

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use rustix::fs::{FsWord, statfs};
use serde::{Deserialize, Serialize};
use twinrun_keeper::arrival::Home;
use twinrun_net::files;
use twinrun_proto::version::Version;
use twinrun_proto::view::View;
use twinrun_proto::{Name, Seal, TimelineId, Timestamp};

use super::{DataDir, FORMAT, OWNER, Owner, VIEW};

const HOME: &str = "home";
/// Overlays and FUSE may number their inodes afresh at each mount. These are from `linux/magic.h`.
const UNSTABLE_INODES: [FsWord; 2] = [0x794c_7630, 0x6573_5546];

/// What the file holds. Only append variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum HomeRecord {
    At(Home),
    /// What release 0.5 wrote in place of `CopySince`.
    Copy,
    /// A home that would fit a copy of the whole volume too. It holds only until the machine reboots.
    During {
        home: Home,
        boot: Seal,
    },
    /// An operator has said that the directory is a copy. It may since have logged elections of
    /// its own, so it never joins its cluster.
    CopySince(Timestamp),
}

impl HomeRecord {
    /// `boot` names the present run of the machine, if copies elsewhere could reach the keeper's callers.
    pub(crate) fn new(home: Home, boot: Option<Seal>) -> Self {
        match boot.filter(|_| !home.tells_volumes_apart()) {
            Some(boot) => Self::During { home, boot },
            None => Self::At(home),
        }
    }

    /// If the directory was opened as a copy, a time before which it had logged nothing of its own.
    pub(crate) fn copy_since(self) -> Option<Timestamp> {
        match self {
            Self::Copy => Some(Timestamp::default()),
            Self::CopySince(since) => Some(since),
            Self::At(_) | Self::During { .. } => None,
        }
    }

    /// Why a directory that is `found` in this place and boot may be a copy, if it may.
    pub(crate) fn difference(
        &self,
        found: &Home,
        present_boot: Option<Seal>,
    ) -> Option<&'static str> {
        match self {
            Self::Copy | Self::CopySince(_) => Some("an operator has said so"),
            Self::During { boot, .. } if present_boot != Some(*boot) => Some(
                "its machine has rebooted or is another, and it had neither a volume with a serial \
                 number nor --machine-id-file",
            ),
            Self::At(home) | Self::During { home, .. } => home.difference(found),
        }
    }
}

impl DataDir {
    pub(crate) fn recorded_home(&self) -> anyhow::Result<Option<HomeRecord>> {
        Ok(self.load(HOME, FORMAT)?)
    }

    /// Tells a record that cannot be read from one that was never made.
    pub(crate) fn has_home_file(&self) -> anyhow::Result<bool> {
        Ok(twinrun_files::exists(&self.0.join(HOME))?)
    }

    /// Whether a release that records homes has run here. A restore has no timeline yet.
    pub(crate) fn has_had_home(&self) -> anyhow::Result<bool> {
        let first = self.load::<Owner>(OWNER, FORMAT)?.map(|owner| owner.view);
        let mut views = first.into_iter().chain(self.load::<View>(VIEW, FORMAT)?);
        Ok(views
            .any(|it| it.protocol >= Version::RELEASE_0_5 && it.history != TimelineId::default()))
    }

    pub(crate) fn record_home(&self, record: &HomeRecord) -> anyhow::Result<()> {
        self.save(HOME, record)
    }

    /// Where the folder lies now.
    pub(crate) fn present_home(&self, machine: Option<Seal>) -> anyhow::Result<Home> {
        let cannot = || format!("cannot examine {}", self.0.display());
        let folder = fs::metadata(&self.0).with_context(cannot)?;
        let file_system = statfs(&self.0).with_context(cannot)?.f_type;
        let inode = (!UNSTABLE_INODES.contains(&file_system)).then(|| folder.ino());
        Ok(Home { inode, born: birth_time(&folder), serials: serials::under(&folder)?, machine })
    }

    /// The cluster whose credentials the folder was written under.
    pub(crate) fn owning_cluster(&self) -> anyhow::Result<Option<Name>> {
        Ok(self.load::<Owner>(OWNER, FORMAT)?.map(|owner| owner.cluster))
    }
}

/// Reads the file of `--machine-id-file`.
pub(crate) fn machine_seal(file: &Path) -> anyhow::Result<Seal> {
    let text = files::read(file).context("--machine-id-file cannot be used")?;
    ensure!(!text.trim().is_empty(), "--machine-id-file {} is empty", file.display());
    Ok(Seal::of(&text.trim()))
}

/// Linux draws a new ID at each boot. `None` on other systems.
pub(crate) fn boot_seal() -> anyhow::Result<Option<Seal>> {
    let id = twinrun_files::read(Path::new("/proc/sys/kernel/random/boot_id"))?;
    Ok(id.map(|it| Seal::of_bytes(&it)))
}

fn birth_time(file: &Metadata) -> Option<Duration> {
    file.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

#[test]
fn a_volume_that_nothing_tells_from_its_copy_is_at_home_only_until_a_reboot() {
    let (nameless, [boot, next]) = (Home::default(), [1, 2].map(|it| Some(Seal(it))));
    let numbered = Home { serials: ["s1".into()].into(), ..Home::default() };
    let on_known_machine = Home { machine: Some(Seal(3)), ..Home::default() };
    for (home, outlasts_reboot) in [(nameless, false), (numbered, true), (on_known_machine, true)] {
        let record = HomeRecord::new(home.clone(), boot);
        assert_eq!(record.difference(&home, boot), None);
        assert_eq!(record.difference(&home, next).is_none(), outlasts_reboot);
    }
}

#[test]
#[should_panic(expected = "it is taken for a copy")]
fn known_issue_a_folder_on_a_volume_with_no_serial_number_is_at_home_after_a_reboot() {
    let (folder, [boot, next]) = (tempfile::tempdir().unwrap(), [1, 2].map(|it| Some(Seal(it))));
    let dir = DataDir(folder.path().into());
    let home = || Home { serials: Default::default(), ..dir.present_home(None).unwrap() };
    dir.record_home(&HomeRecord::new(home(), boot)).unwrap();
    let record = dir.recorded_home().unwrap().unwrap();
    assert_eq!(record.difference(&home(), boot), None);
    assert_eq!(record.difference(&home(), next), None, "it is taken for a copy");
}
