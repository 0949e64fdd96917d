//! What tells a data directory from its copies.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::Seal;

/// Facts about where a data directory lies, which a copy of it does not take along. The directory
/// stores them, so their encoding must not change. Each is left out where the system does not give it.
///
/// Paths, device numbers and machines' names are not among them, as those change when a volume moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    /// The folder's inode number. A copy of the files changes this and `born`.
    pub inode: Option<u64>,
    /// When the folder was made, since the Unix epoch.
    pub born: Option<Duration>,
    /// The serial numbers of the devices under it. A volume that is made from a snapshot has others.
    pub serials: BTreeSet<String>,
    /// The seal of a file by which the operator identifies the machine.
    pub machine: Option<Seal>,
}

impl Home {
    /// How the place in which the directory was `found` differs from this home, in words. `None` if
    /// every recorded fact still holds. A fact that was not recorded raises no alarm when it appears.
    pub fn difference(&self, found: &Self) -> Option<&'static str> {
        fn has_changed<T: PartialEq>(recorded: Option<T>, found: Option<T>) -> bool {
            recorded.is_some() && recorded != found
        }
        // An array is still the same when it gains a device, or has one replaced.
        if !self.serials.is_empty() && self.serials.is_disjoint(&found.serials) {
            Some("its volume does not have the serial number that it had")
        } else if has_changed(self.inode, found.inode) || has_changed(self.born, found.born) {
            Some("its files are in another folder than they were written to")
        } else if has_changed(self.machine, found.machine) {
            Some("its --machine-id-file has changed, or is no longer given")
        } else {
            None
        }
    }

    /// Whether a copy of the whole volume would be noticed.
    pub fn tells_volumes_apart(&self) -> bool {
        !self.serials.is_empty() || self.machine.is_some()
    }
}
