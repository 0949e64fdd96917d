//! Hands the upper part of a shard's slots to a new shard, while both serve.
//!
//! The directory adds the child as an empty shard. All the rest travels on the ordinary streams
//! between shards, which are ordered, proven and taken exactly once. So every step is a log entry
//! of one shard, and a crash of anything only delays the next one.
//!
//! | [`Phase`] of the parent | What happens | It ends when |
//! | --- | --- | --- |
//! | `Claiming` | The child deletes whatever an earlier attempt has sent it, and from then on takes rows only from this parent. Each new leader starts again here. | The child has answered. |
//! | `Copying` | The leader lists every row. The replicas send the child those that move, and from now on every change to them. | The list adds up to the store's sum. |
//! | `Rerouting` | Every shard is told to address the child, which queues those sends. Each answers on its stream to the parent, behind its last send for the moving slots. | All have answered. The parent *releases* the slots. |
//! | `Draining` | The parent waits until all that it sent before the release has been taken. | It tells the child to *adopt* the slots. |
//! | `Adopting` | | The child has taken that message. |
//! | `Pruning` | The parent deletes the rows that have moved. | |
//!
//! An operator may cancel a split until `Rerouting`, when other shards first hear of it. The parent
//! then goes to `Cancelling`, and tells the child to delete its rows. Once the child has taken that
//! message, the directory may give it to another parent.
//!
//! # Why this is safe
//!
//! - **One owner.** Adoption follows from the parent's log after the release. A shard runs and reads
//!   only entities that it owns, and [`Tables`](crate::Tables) hides the book's rows of all others.
//! - **Nothing is left behind.** A row is either changed after the split began, or is in the
//!   leader's list, which cannot omit a row and still add up. Replicas read the values themselves.
//! - **Nothing stale is inherited.** The child's leader lists the rows to delete in the same way, and
//!   the parent copies only after the child has answered its latest claim.
//! - **Sends keep their order.** Those to a moving entity are in the parent's queue before the
//!   release, and the child runs inherited sends before its own. Those from a moving entity have been
//!   taken before the child can make the next.
//!
//! The moving slots serve nobody from the release to the adoption, which takes a few round trips.

mod child;
mod home;
mod parent;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::slots::{Cancellation, Slot, SlotMap, SlotRange, Split};
use twinrun_proto::{Entity, Seal, Sealed, ShardId, codec};

pub use self::child::{Inheritance, InheritanceKey};
pub use self::home::{Home, IdRow};
use crate::Sum;
use crate::apply::Applying;

#[derive(Serialize)]
pub struct LayoutKey;

/// Where entities live, as far as one shard's log has learned. A shard that has heard of no split
/// has no such row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Where this shard's sends go. During a split it is ahead of `owned`.
    pub routes: SlotMap,
    /// `None` for a child that has yet to adopt its slots.
    pub owned: Option<SlotRange>,
}

impl Layout {
    pub fn unsplit(shard: ShardId, roots: u16) -> Self {
        let owned = (shard.0 < roots).then(|| SlotRange::whole(shard));
        Self { routes: SlotMap::unsplit(roots), owned }
    }

    pub fn owns(&self, entity: &Entity) -> bool {
        self.owns_slot(self.routes.slot_of(entity))
    }

    pub fn owns_slot(&self, slot: Slot) -> bool {
        self.owned.is_some_and(|owned| owned.contains(slot))
    }
}

#[derive(Serialize)]
pub struct SplittingKey;

/// The parent's side of a split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splitting {
    pub child: ShardId,
    pub moving: SlotRange,
    pub phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// `listed` is the sum of the rows that the current leader has listed.
    Copying {
        listed: Sum,
    },
    /// These shards have yet to answer.
    Rerouting {
        awaited: BTreeSet<ShardId>,
    },
    /// The stream to each of these shards must be acknowledged up to this position.
    Draining {
        ends: Vec<(ShardId, u64)>,
    },
    /// The same, for the stream to the child.
    Adopting {
        end: u64,
    },
    Pruning,
    Claiming(Attempt),
    /// The child is empty, and the leader has yet to start its list.
    Claimed(Attempt),
    /// The stream to the child must be acknowledged up to this position.
    Cancelling {
        end: u64,
    },
}

impl Phase {
    /// Whether only the parent and the child know of the split, which may thus be cancelled.
    pub fn is_before_handover(&self) -> bool {
        matches!(self, Self::Claiming(_) | Self::Claimed(_) | Self::Copying { .. })
    }

    /// Whether a split may begin, or begin again.
    pub fn may_claim(&self) -> bool {
        self.is_before_handover() || *self == Self::Pruning
    }

    fn ships_changes(&self) -> bool {
        use Phase::{Claimed, Copying, Draining, Rerouting};
        matches!(self, Claimed(_) | Copying { .. } | Rerouting { .. } | Draining { .. })
    }
}

/// Tells the child's answer to this claim from a late answer to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub term: u64,
    pub view_version: u64,
}

/// The last cancellation that a parent has carried out. A leader whose view is older than that must
/// not begin the split again.
#[derive(Serialize)]
pub struct CancellationKey;

/// What a parent's leader logs. A child's leader logs a list too, of the rows to delete.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// What release 0.2 logged in place of `Claim`. It copies at once.
    Begin(Sealed<Split>),
    /// Starts the list afresh.
    StartList,
    List(Vec<Listed>),
    /// The sum of the store that was listed.
    EndList(Sum),
    /// It is the last item of its term.
    Release,
    Prune(Vec<(Table, Bytes)>),
    EndPruning,
    /// For any shard: the directory's map, which is ahead of the shard's only if it has lost commits.
    Routes(Sealed<SlotMap>),
    /// Begins the split, or begins it again. The seal is the directory's.
    Claim(Sealed<Split>, Attempt),
    /// Does nothing if the handover has begun.
    Cancel(Sealed<Cancellation>),
}

/// A row, as it was when the leader's list began.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    table: Table,
    key: Bytes,
    value: Seal,
}

impl From<Row> for Listed {
    fn from(Row { table, key, value }: Row) -> Self {
        Self { table, key, value: Seal::of_bytes(&value) }
    }
}

/// What shards tell each other, in order with their sends.
#[derive(Debug, Serialize, Deserialize)]
enum Control {
    /// To the child: rows to write, or to delete.
    Rows(Vec<(Table, Bytes, Option<Bytes>)>),
    /// To every shard.
    Reroute(SlotMap),
    /// To the parent: no send for the moving slots follows on this stream.
    Rerouted,
    /// To the child.
    Adopt(SlotMap),
    /// To the child: delete what you have inherited, and take rows from the sender alone.
    Claim(Attempt),
    /// To the parent: that is done.
    Claimed(Attempt),
    /// To the child: the split is cancelled.
    Disown,
}

impl Applying<'_> {
    /// Acts on a message in a batch that this entry has taken.
    pub(crate) fn control(&mut self, from: ShardId, message: &[u8]) -> Result<(), Damaged> {
        match codec::decode(message).map_err(|it| Damaged(format!("a proven batch: {it}")))? {
            Control::Rows(rows) => self.inherit(from, rows),
            Control::Reroute(routes) => {
                self.reroute(routes)?;
                self.tell(from, &Control::Rerouted)
            }
            Control::Rerouted => self.note_rerouted(from),
            Control::Adopt(routes) => self.adopt(from, routes),
            Control::Claim(attempt) => self.note_claim(from, attempt),
            Control::Claimed(attempt) => self.note_claimed(attempt),
            Control::Disown => self.note_disowned(from),
        }
    }

    /// Shards are only ever added, so the map with more of them is the newer.
    fn reroute(&mut self, routes: SlotMap) -> Result<(), Damaged> {
        let Layout { routes: known, owned } = &*self.layout;
        if routes.count() > known.count() {
            let layout = Layout { routes, owned: *owned };
            self.set_layout(layout)?;
        }
        Ok(())
    }

    fn set_layout(&mut self, layout: Layout) -> Result<(), Damaged> {
        self.tables.set_layout(layout)?;
        self.layout = self.tables.layout()?;
        Ok(())
    }

    fn tell(&mut self, to: ShardId, message: &Control) -> Result<(), Damaged> {
        self.post_control(to, codec::encode(message))
    }
}
