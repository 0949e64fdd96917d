//! The version of the protocol: of messages, of log entries, and of what applying an entry does.
//!
//! A build speaks a range of versions. A link uses the newest that both ends speak. The cluster has
//! one version in its view, which the directory raises only once every node speaks the new one.
//! Leaders stamp it on their entries, so until then nothing is stored that the old build cannot read.
//!
//! | Version | Brought |
//! | --- | --- |
//! | 3 | Release 0.1. It cannot roll, and its data is migrated after a full stop. |
//! | 4 | Release 0.2. Ranges, and the cluster's version. Its links are not spoken, and its entries are still applied. |
//! | 5 | Release 0.3. Its links are not spoken, and its entries are still applied. |
//! | 6 | The first that later builds can roll from. |

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// The first that a cluster can have. A migrated one starts here.
    pub const FIRST: Self = Self(4);
    pub const SECOND: Self = Self(5);
    /// What a cluster of an earlier version becomes when its keepers start again after a full stop.
    pub const THIRD: Self = Self(6);
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}

/// The versions that one build speaks, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const OF_THIS_BUILD: Self = Self { oldest: Version::THIRD, newest: Version::THIRD };

    /// As the next build will have them, for rehearsing an upgrade.
    #[must_use]
    pub fn and_the_next(self) -> Self {
        Self { newest: Version(self.newest.0 + 1), ..self }
    }

    pub fn includes(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The version in this range that is nearest to the cluster's.
    pub fn nearest(self, cluster: Version) -> Version {
        cluster.clamp(self.oldest, self.newest)
    }

    /// The newest version in both ranges.
    pub fn common(self, other: Self) -> Option<Version> {
        Some(self.newest.min(other.newest)).filter(|it| *it >= self.oldest.max(other.oldest))
    }

    /// Says what to do if a node of these versions cannot be part of a cluster of that one.
    pub fn check(self, cluster: Version) -> Result<(), String> {
        let advice = match cluster {
            _ if self.includes(cluster) => return Ok(()),
            // The directory's log may hold the joins of release 0.3's own full stop.
            Version::FIRST if self.includes(Version::SECOND) => return Ok(()),
            Version::FIRST | Version::SECOND if self.includes(Version::THIRD) => return Ok(()),
            _ if cluster > self.newest => "run a newer build, as a finished upgrade is final",
            _ => "first upgrade the cluster with a build that speaks both",
        };
        Err(format!("the cluster is at version {cluster}, and this build speaks {self}: {advice}"))
    }
}

impl Default for Versions {
    fn default() -> Self {
        Self::OF_THIS_BUILD
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => self.newest.fmt(f),
            false => write!(f, "{} to {}", self.oldest, self.newest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_ranges_meet_at_the_newest_version_that_both_have() {
        let range =
            |(oldest, newest)| Versions { oldest: Version(oldest), newest: Version(newest) };
        for (one, other, common) in [
            ((4, 4), (4, 4), Some(4)),
            ((4, 4), (4, 5), Some(4)),
            ((4, 6), (5, 7), Some(6)),
            ((4, 4), (5, 6), None),
            ((5, 4), (4, 6), None),
        ] {
            assert_eq!(range(one).common(range(other)), common.map(Version));
            assert_eq!(range(other).common(range(one)), common.map(Version));
        }
    }
}
