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
//! | 6 | Release 0.4. Its links are not spoken, and its entries are still applied. |
//! | 7 | Release 0.5. Its links are not spoken, and its entries are still applied. |
//! | 8 | Release 0.6. Its links are not spoken, and its entries are still applied. |
//! | 9 | The first that later builds can roll from. |

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// The first that a cluster can have. A migrated one starts here.
    pub const RELEASE_0_2: Self = Self(4);
    pub const RELEASE_0_3: Self = Self(5);
    pub const RELEASE_0_4: Self = Self(6);
    pub const RELEASE_0_5: Self = Self(7);
    pub const RELEASE_0_6: Self = Self(8);
    /// What a cluster of an earlier version becomes when its keepers start again after a full stop.
    pub const RELEASE_0_7: Self = Self(9);
}

/// The version from which each rule holds. An older entry must give the rows that it gave then.
impl Version {
    /// The order that turns the archive off pauses every service, and no service is sent an effect that
    /// was issued while the restored books lacked another's.
    pub const ONE_HOLD: Self = Self::RELEASE_0_7;

    /// A recovered view is above those of every earlier recovery, even one that its log has forgotten.
    pub const RANKED_RECOVERIES: Self = Self::RELEASE_0_7;

    /// A commit records where its invocation came from.
    pub const COMMIT_ORIGINS: Self = Self::RELEASE_0_3;

    /// The check of order covers the sends that a new shard took before its handover, and looks
    /// past one that has left its line out of turn.
    pub const UNBROKEN_SEND_ORDER: Self = Self::RELEASE_0_5;
    /// A parked send's mark is a field of its row, and must be a whole word of a bounce's note.
    pub const MARK_FIELDS: Self = Self::RELEASE_0_5;

    /// A call that is withdrawn ends as cancelled if a caller has asked for that, and is refused if its
    /// entity is deleted.
    pub const TRUE_WITHDRAWALS: Self = Self::RELEASE_0_6;
    /// The audit log has a deleted entity's name as it is, even if that looks like a token.
    pub const WHOLE_AUDITED_NAMES: Self = Self::RELEASE_0_6;

    /// The handlers that hear of an effect which a replaced cluster may have ended are reruns. An effect
    /// that the restored books lack stays guarded until its request is repeated, stays listed until its
    /// key is repeated too, and keeps its service's word.
    pub const GUARDED_REPEATS: Self = Self::RELEASE_0_6;
    /// A posting that can never run again can be discarded.
    pub const DISCARDED_POSTINGS: Self = Self::RELEASE_0_6;
    /// An entity's own timer that was set with no ID gets one as it fires.
    pub const NAMED_OLD_TIMERS: Self = Self::RELEASE_0_6;
    /// A timer that is parked with no further try ends as it is cancelled.
    pub const CANCELLED_PARKED_TIMERS: Self = Self::RELEASE_0_6;
    /// Each part of an atomic call is stored with the call's ID.
    pub const CALL_IDS: Self = Self::RELEASE_0_6;
    /// A shard with no slots records the recoveries that need no more search for half-done calls.
    pub const SEARCHED_RECOVERIES: Self = Self::RELEASE_0_6;
    /// The entry of a forced election has a version, and leaves a row.
    pub const LOGGED_RECOVERIES: Self = Self::RELEASE_0_6;
    /// A recovered shard refuses the dated keys that its lost commits can have taken.
    pub const REFUSED_LOST_KEYS: Self = Self::RELEASE_0_6;
    /// A key that is known to have run in lost commits has ended, and never runs again.
    pub const ENDED_LOST_KEYS: Self = Self::RELEASE_0_7;
    /// The key of a lost or half-done call has a row, so that it is never said to be unused or cancelled.
    pub const REMEMBERED_LOST_CALLS: Self = Self::RELEASE_0_6;

    /// The send of a lookup names the service that got the effect.
    pub const ADDRESSED_LOOKUPS: Self = Self::RELEASE_0_6;
    /// A lookup that its effect may no longer have ends as it is parked.
    pub const CALLED_OFF_LOOKUPS: Self = Self::RELEASE_0_6;
    /// An effect is sent again only under the very declaration of deduplication of its first attempt.
    pub const NAMED_DECLARATIONS: Self = Self::RELEASE_0_7;
    /// An effect is sent again to a deduplicating service only if that was declared at its first attempt.
    pub const DECLARED_FIRST_ATTEMPTS: Self = Self::RELEASE_0_6;
    /// Workers name a hosted invocation by its client's request, and not by the send that brought it.
    pub const SUSPECTED_GUESTS: Self = Self::RELEASE_0_6;
    /// A suspended invocation fails once a crew of another build agrees that it cannot follow the tape.
    pub const AGREED_OFF_TAPE: Self = Self::RELEASE_0_6;
    /// The view stores which build is being deployed by restarts.
    pub const INCOMING_BUILD: Self = Self::RELEASE_0_6;
    /// Only the removal of one of the active build's own workers can make another build active.
    pub const DEPLOYING_REMOVALS: Self = Self::RELEASE_0_6;
    /// The row of a key names the handler that used it.
    pub const HANDLERS_OF_KEYS: Self = Self::RELEASE_0_6;

    /// An effect that is closed by hand keeps its first settlement.
    pub const FIRST_SETTLEMENTS: Self = Self::RELEASE_0_7;
    /// Timers with long delays wait on the disk.
    pub const DISTANT_TIMERS: Self = Self::RELEASE_0_7;
    /// A shard logs that it has served after a cold start.
    pub const SERVED_STARTS: Self = Self::RELEASE_0_7;
    /// Shards keep copies of shared entities, which must agree again after a restore or a forced recovery.
    pub const SHARED_DATA: Self = Self::RELEASE_0_7;

    /// The view stores `View::added`.
    pub const ADDED_VIEW_FIELDS: Self = Self::RELEASE_0_4;
    /// Replicas check the order of the sends between two entities.
    pub const CHECKED_SEND_ORDER: Self = Self::RELEASE_0_4;
    /// A late answer or a second settlement cannot erase an effect's settlement.
    pub const GUARDED_SETTLEMENTS: Self = Self::RELEASE_0_4;
    /// A build that was rolled back does not become active again by itself.
    pub const LASTING_ROLLBACKS: Self = Self::RELEASE_0_4;
    /// A crew's refusal of a request is logged.
    pub const LOGGED_REFUSALS: Self = Self::RELEASE_0_4;
    /// A send that may have paid is parked, and is not bounced.
    pub const PARKED_PAID_SENDS: Self = Self::RELEASE_0_4;
    /// The cap on quarantines counts the active build's machines.
    pub const QUARANTINE_BY_BUILD: Self = Self::RELEASE_0_4;
    /// An operator's change names the revision at which it was issued.
    pub const REVISIONS: Self = Self::RELEASE_0_4;
    /// History is indexed by time.
    pub const TIME_INDEX: Self = Self::RELEASE_0_4;
    /// A shard traces a send that a split has forwarded.
    pub const TRACED_SENDS: Self = Self::RELEASE_0_4;
    /// The seal over a turn's input is `input_seal`, and not `dated_input_seal`.
    pub const UNDATED_INPUT_SEALS: Self = Self::RELEASE_0_4;
    /// A timer counts from a time that its crew has witnessed.
    pub const WITNESSED_TIMERS: Self = Self::RELEASE_0_4;

    /// A withdrawn inline effect's pause holds for its repeat.
    pub const KEPT_BACKOFFS: Self = Self::RELEASE_0_5;
    /// Conclusive evidence quarantines up to half of the machines.
    pub const CONCLUSIVE_QUARANTINES: Self = Self::RELEASE_0_5;
    /// An unknown effect can be settled by a lookup at its service.
    pub const EFFECT_LOOKUPS: Self = Self::RELEASE_0_5;
    /// No request fails for a hang.
    pub const WITHHELD_HANGS: Self = Self::RELEASE_0_5;
    /// An entity's own timer has an ID, and a row by which the entity can cancel it.
    pub const CANCELLABLE_TIMERS: Self = Self::RELEASE_0_5;
    /// A timer counts from no earlier time than its entity's last timer did.
    pub const RISING_TIMER_BASES: Self = Self::RELEASE_0_5;
    /// A split's child starts from a fork of its parent's store.
    pub const FORKED_SPLITS: Self = Self::RELEASE_0_5;
    /// The row of a dated key is stored under its date, and expires.
    pub const DATED_KEYS: Self = Self::RELEASE_0_5;
    /// A full page of history is added to the sum of its span.
    pub const HISTORY_SPANS: Self = Self::RELEASE_0_5;
    /// A salvage marks a gap in the parent's feed if the child has kept its own rows.
    pub const FEED_GAPS: Self = Self::RELEASE_0_5;
    /// A record can mark its entity as deleted, and the row of a key names its entity.
    pub const DELETIONS: Self = Self::RELEASE_0_5;
    /// A child that has no slots yet runs all that its parent forwards, effects' outcomes included.
    pub const SALVAGED_SENDS: Self = Self::RELEASE_0_5;

    /// A restore leaves the state of an entity that was deleted later to its deletion handler.
    pub const WHOLE_LATER_DELETIONS: Self = Self::RELEASE_0_6;
    /// A policy that gives erasures more time records how far the one before it had come.
    pub const LASTING_ERASURES: Self = Self::RELEASE_0_6;
    /// An outcome handler that an operator has discarded never runs again.
    pub const FINAL_DISCARDS: Self = Self::RELEASE_0_6;
    /// Work that may have run in lost commits is marked, and its effects are not sent.
    pub const MARKED_RERUNS: Self = Self::RELEASE_0_6;
    /// A child can tell its recovered parent how many sends between their entities may be torn.
    pub const COUNTED_TORN_SENDS: Self = Self::RELEASE_0_6;
    /// A recovered parent lists one line for all sends of the entities that its child has kept, and no count.
    pub const ONE_LINE_FOR_TORN_SENDS: Self = Self::RELEASE_0_7;
    /// A forced election's entry takes back the unproven answers that deny a key's commit.
    pub const REVOKED_DENIALS: Self = Self::RELEASE_0_7;
    /// A recovered shard reports a send as lost if only a child of its sender's shard remembers it.
    pub const REPORTED_TORN_SENDS: Self = Self::RELEASE_0_7;
    /// A salvaged child invokes the outcome handlers whose sends it has lost.
    pub const RETOLD_OUTCOMES: Self = Self::RELEASE_0_7;
    /// A recovered shard's feed waits for the search, and gives no commit that a child has undone.
    pub const UNFED_UNDONE_COMMITS: Self = Self::RELEASE_0_6;
    /// Leaders log for how long they have put a suspended invocation off.
    pub const LOGGED_PUT_OFFS: Self = Self::RELEASE_0_6;
    /// A history through version 0 is answered with no search.
    pub const UNSEARCHED_EMPTY_HISTORY: Self = Self::RELEASE_0_6;
    /// A split's child may begin with five voters.
    pub const FIVE_REPLICAS: Self = Self::RELEASE_0_7;
}

impl Default for Version {
    fn default() -> Self {
        Self::RELEASE_0_2
    }
}

/// The versions that one build speaks, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const OF_THIS_BUILD: Self =
        Self { oldest: Version::RELEASE_0_7, newest: Version::RELEASE_0_7 };

    /// As the next build will have them, for rehearsing an upgrade.
    #[must_use]
    pub const fn and_the_next(self) -> Self {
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
            // Each of these came with a full stop, whose joins the directory's log may still hold.
            _ if cluster >= Version::RELEASE_0_2
                && (Version::RELEASE_0_3.0..=Version::RELEASE_0_7.0)
                    .map(Version)
                    .any(|stop| cluster < stop && self.includes(stop)) =>
            {
                return Ok(());
            }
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
