//! Tells one cluster's past from every other's.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::effect::Salt;
use crate::view::View;
use crate::{Incarnation, Name, Seal, Sealed, Timestamp};

/// Names one unbroken sequence of commits. It is drawn when a cluster is founded or restored.
///
/// Credentials cannot do this job: an operator may found a second cluster with the same ones, and
/// then both have a `keeper-0`, a shard 3 and a send at position 7. So disks, links and proofs all
/// name their history, and are refused by any other.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimelineId(#[serde(with = "crate::word")] pub u64);

impl fmt::Display for TimelineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for TimelineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Tells one restore of a keeper's disk from every other, even of the same backup.
///
/// The restore draws its upper half, which is the [`Filling`]. The disk's first start draws the lower
/// half, so that each copy of a freshly restored disk gets its own ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreId(#[serde(with = "crate::word")] pub u64);

/// What all copies and snapshots of one restored disk have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Filling(pub u32);

impl RestoreId {
    pub fn before_start(filling: Filling) -> Self {
        Self(u64::from(filling.0) << u32::BITS)
    }

    pub fn started(filling: Filling, start: NonZeroU32) -> Self {
        Self(Self::before_start(filling).0 | u64::from(start.get()))
    }

    pub fn filling(self) -> Filling {
        Filling((self.0 >> u32::BITS) as u32)
    }

    pub fn has_started(self) -> bool {
        self != Self::before_start(self.filling())
    }
}

/// The data that a history starts with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Beginning {
    /// None, and no salt. Release 0.2 founded such histories.
    #[default]
    Empty,
    /// The backup whose manifest has this seal, and no salt, as release 0.4 or earlier restored it.
    Backup(Seal),
    /// Data directories of format 2, which named no history.
    Migration,
    /// None. Only `twinrun found` starts such a history.
    Founding(Salt),
    /// The same, for a backup with this salt.
    SaltedBackup(Seal, Salt),
    Restore {
        /// The seal of the backup's manifest.
        backup: Seal,
        kind: RestoreKind,
        /// A copy has none until its timeline is drawn.
        salt: Option<Salt>,
        may_have_padded_keys: bool,
    },
}

/// Only the operator knows which of these a restore is, as both start from the same backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreKind {
    /// It keeps the backup's salt, so that a retry has the effect key that the service has seen.
    Replacement,
    /// It gets a salt of its own, so that no service takes its effects for the original's.
    Copy,
}

impl Beginning {
    /// `salt` is the backup's.
    pub fn of_restore(
        backup: Seal,
        kind: RestoreKind,
        salt: Option<Salt>,
        may_have_padded_keys: bool,
    ) -> Self {
        Self::Restore { backup, kind, salt, may_have_padded_keys }.with_salt_of_copy(None)
    }

    /// Changes only a copy. Its keepers are restored one by one, so the one that draws the timeline
    /// draws the salt for all.
    #[must_use]
    pub fn with_salt_of_copy(mut self, drawn: Option<Salt>) -> Self {
        if let Self::Restore { kind: RestoreKind::Copy, salt, .. } = &mut self {
            *salt = drawn;
        }
        self
    }

    pub fn salt(self) -> Option<Salt> {
        match self {
            Self::Founding(salt) | Self::SaltedBackup(_, salt) => Some(salt),
            Self::Restore { salt, .. } => salt,
            Self::Empty | Self::Backup(_) | Self::Migration => None,
        }
    }

    pub fn is_backup(self) -> bool {
        match self {
            Self::Backup(_) | Self::SaltedBackup(..) | Self::Restore { .. } => true,
            Self::Empty | Self::Migration | Self::Founding(_) => false,
        }
    }

    /// Whether its data may go back to release 0.1, which stored idempotency keys with spaces round them.
    pub fn may_have_padded_keys(self) -> bool {
        match self {
            Self::Backup(_) | Self::Migration => true,
            Self::Restore { may_have_padded_keys, .. } => may_have_padded_keys,
            Self::Empty | Self::Founding(_) | Self::SaltedBackup(..) => false,
        }
    }
}

impl fmt::Display for Beginning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty | Self::Founding(_) => f.write_str("no data"),
            Self::Backup(seal) | Self::SaltedBackup(seal, _) => write!(f, "backup {seal:?}"),
            Self::Restore { backup, kind, .. } => {
                let flag = match kind {
                    RestoreKind::Replacement => "--replaces",
                    RestoreKind::Copy => "--copy",
                };
                write!(f, "backup {backup:?} with {flag}")
            }
            Self::Migration => f.write_str("an upgraded data directory"),
        }
    }
}

/// What may be asked of a keeper without knowing its history. Each is answered with a [`Affiliation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandingAsk {
    Tell,
    /// Found the cluster, which needs an admin token.
    Found(ArchiveChoice),
    /// From a keeper: pass on the answer of whichever process you reach under my name.
    FindNamesake,
    /// The disk that yours was copied from will never run again. This needs an admin token.
    DiskMoved,
    /// Your disk is a copy: open it only to be backed up. This needs an admin token.
    DiskCopied,
    /// As `Tell`, but a keeper that has opened a copy answers as it did to `DiskCopied`.
    TellIfCopy,
}

/// Whether a new cluster must have an archive. With none, its history stays on the keepers until they are full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveChoice {
    Required,
    Waived,
}

/// Which of a keeper's processes answers, and what it says. The error says why it did not do as it was asked.
pub type StandingReply = Sealed<(Incarnation, Result<Affiliation, NotFounded>)>;

/// Whether a keeper belongs to a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Affiliation {
    /// It has none yet. `founding` is the seal of what its configuration would found.
    Waiting {
        holds: Beginning,
        restore: Option<RestoreId>,
        founding: Seal,
        has_archive: bool,
        machine: Name,
    },
    /// `is_serving` says that its replicas have leaders, which a stray keeper's never do.
    /// `is_on_probation` says that its disk was admitted away from home, and has yet to vote.
    Member {
        view: Arc<View>,
        is_serving: bool,
        is_on_probation: bool,
        machine: Name,
    },
    /// It has a history, and waits for a peer to replace its damaged view.
    Viewless(TimelineId),
    Arriving(Arriving),
}

/// A keeper that has started in a new place, and has opened no replica. It shows no view, so nobody
/// can join a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arriving {
    pub history: TimelineId,
    /// The cluster that wrote its disk.
    pub cluster: Name,
    pub machine: Name,
    /// Its disk may be a copy. Otherwise only its machine is new.
    pub is_away: bool,
    /// The cause and the remedy, in words.
    pub waits_for: String,
    /// When an operator first said that its disk is a copy. It is set in the answer to that word.
    pub copy_since: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotFounded {
    #[error("the cluster is already founded: {keeper} has timeline {history}")]
    Already { keeper: String, history: TimelineId },
    /// Asking again may succeed.
    #[error("every founder must be running: {0}")]
    Unreachable(String),
    #[error("this needs the admin scope")]
    Forbidden,
    #[error("{0}")]
    Refused(String),
    #[error("this needs the read scope")]
    MayNotRead,
}

impl Affiliation {
    pub fn history(&self) -> Option<TimelineId> {
        match self {
            Self::Waiting { .. } => None,
            Self::Member { view, .. } => Some(view.history),
            Self::Viewless(history) | Self::Arriving(Arriving { history, .. }) => Some(*history),
        }
    }

    /// The machine on which the keeper votes, or is about to. A copy says nothing of its original's.
    pub fn voting_machine(&self) -> Option<&Name> {
        match self {
            Self::Waiting { machine, .. }
            | Self::Member { machine, .. }
            | Self::Arriving(Arriving { machine, is_away: false, .. }) => Some(machine),
            _ => None,
        }
    }
}
