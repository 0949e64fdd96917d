//! An operator's changes to the view, and the policies that shards log.

mod losses;
mod policies;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::policies::Policies;
use crate::view::{Change, ServicePolicy, View};
use crate::{MachineId, Name, TimelineId};

/// A point in the sequence of operators' changes. It rises with each, and is at least the time of
/// the change in microseconds, so that a directory that has lost commits does not use one again.
pub type Revision = u64;

/// A change that is made only if its subjects have not changed since the operator asked for it.
/// So a copy that is held up on its way cannot undo a later change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub change: Change,
    pub history: TimelineId,
    /// The directory's revision, as read while the operator was waiting for this change.
    pub issued_at: Revision,
}

/// Something that orders change. Orders with no subject in common do not conflict.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Service(Name, Setting),
    Handler(Name),
    Node(Name),
    Machine(MachineId),
    Alarm,
    Builds,
    Splits,
    /// The retention policy, but for its archive.
    Retention,
    /// Whether there is an archive, and which. Keepers set that too, and must overtake no other edit.
    Archive,
    /// The beginning of a service's present declaration of deduplication. An order that repeats the
    /// declaration changes only its [`Setting`].
    Declaration(Name),
    /// The last forced recovery or restore.
    Loss,
    /// Has the revision of the last loss after which an operator has accepted undated keys.
    UndatedKeys,
    SendQuota,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Pause,
    Deduplication,
    Rate,
    InFlight,
}

/// When each subject last changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    pub latest: Revision,
    /// Of every policy that has ever changed, and of the latest other subjects.
    pub recent: BTreeMap<Subject, Revision>,
    /// No other subject has changed after this.
    pub of_others: Revision,
    /// The directory's last forced recovery, which may have lost a change to any subject.
    pub recovered_at: Revision,
}

/// Some of a service's settings. Those that are `None` keep their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceEdit {
    pub paused: Option<bool>,
    pub deduplicates_for_s: Option<Option<u64>>,
    pub max_per_s: Option<Option<u32>>,
    pub max_in_flight: Option<Option<u32>>,
}

/// An operator's word that a service performs each key once within a window. It names the service, so
/// that no single flipped bit can grant a second send.
///
/// An effect is sent again only under the very declaration of its first attempt, as between any two
/// the service may have dropped its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    pub service: Name,
    pub window_s: u64,
    /// 0 for one that was made under release 0.6 or earlier.
    pub began: Revision,
}

impl View {
    pub fn declaration(&self, service: &Name) -> Option<Declaration> {
        let window_s = self.policy(service).deduplicates_for_s?;
        let began = self.added.revisions.recent.get(&Subject::Declaration(service.clone()));
        Some(Declaration { service: service.clone(), window_s, began: began.copied().unwrap_or(0) })
    }
}

impl Subject {
    /// Whether it is part of the [`Policies`].
    pub fn is_of_policy(&self) -> bool {
        matches!(
            self,
            Self::Service(..)
                | Self::Handler(_)
                | Self::Machine(_)
                | Self::Builds
                | Self::Retention
                | Self::Archive
                | Self::Declaration(_)
                | Self::Loss
                | Self::UndatedKeys
                | Self::SendQuota
        )
    }

    /// Whether any part of the retention policy has one of these revisions.
    pub fn has_retention(revisions: &BTreeMap<Self, Revision>) -> bool {
        revisions.contains_key(&Self::Retention) || revisions.contains_key(&Self::Archive)
    }
}

impl ServiceEdit {
    pub fn pause(is_paused: bool) -> Self {
        Self { paused: Some(is_paused), ..Self::default() }
    }

    pub fn deduplication(window_s: Option<u64>) -> Self {
        Self { deduplicates_for_s: Some(window_s), ..Self::default() }
    }

    #[must_use]
    pub fn applied_to(self, policy: ServicePolicy) -> ServicePolicy {
        let paused = self.paused.unwrap_or(policy.paused);
        ServicePolicy {
            paused,
            deduplicates_for_s: self.deduplicates_for_s.unwrap_or(policy.deduplicates_for_s),
            max_per_s: self.max_per_s.unwrap_or(policy.max_per_s),
            max_in_flight: self.max_in_flight.unwrap_or(policy.max_in_flight),
            paused_by_restore: policy.paused_by_restore && paused,
        }
    }

    pub fn settings(self) -> impl Iterator<Item = Setting> {
        let settings = [
            self.paused.and(Some(Setting::Pause)),
            self.deduplicates_for_s.and(Some(Setting::Deduplication)),
            self.max_per_s.and(Some(Setting::Rate)),
            self.max_in_flight.and(Some(Setting::InFlight)),
        ];
        settings.into_iter().flatten()
    }
}

impl Change {
    /// Whether every shard must log it before it is confirmed. A leader that has not heard of a
    /// release only goes on avoiding the machine.
    pub fn is_of_policy(&self) -> bool {
        matches!(
            self,
            Self::EditService(..)
                | Self::SetService(..)
                | Self::PauseHandler { .. }
                | Self::Quarantine { .. }
                | Self::ActivateBuild(_)
                | Self::TryBuild(_)
                | Self::RollBack(_)
                | Self::Force(..)
                | Self::EditRetention(_)
                | Self::NoteLoss
                | Self::SetSendQuota(_)
        )
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Service(name, _) | Self::Declaration(name) => {
                write!(f, "the policy of service {name}")
            }
            Self::Loss => f.write_str("the cluster, which may have lost commits,"),
            Self::Handler(name) => write!(f, "the pause of {name}"),
            Self::Node(name) => write!(f, "node {name}"),
            Self::Machine(_) => f.write_str("the machine's quarantine"),
            Self::Alarm => f.write_str("the alarm"),
            Self::Builds => f.write_str("the choice of builds"),
            Self::Retention | Self::UndatedKeys => f.write_str("the retention policy"),
            Self::Archive => f.write_str("the archive"),
            Self::SendQuota => f.write_str("the quota of stored sends"),
            Self::Splits => f.write_str("the order to split"),
        }
    }
}
