//! What every kind of item is applied with.

use std::sync::Arc;

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::Salt;
use twinrun_proto::version::Version;
use twinrun_proto::view::Shape;
use twinrun_proto::{Seal, ShardId, Timestamp};

use crate::address::EntityRef;
use crate::entry::NamedHandler;
use crate::output::Output;
use crate::rows::Layout;
use crate::tables::Tables;

/// The facts about an entry and its shard that hold for all of its items.
#[derive(Clone, Copy)]
pub struct EntryInfo {
    pub shard: ShardId,
    pub shape: Shape,
    pub salt: Salt,
    /// Whether the cluster began from a backup, so that another has used its effects' keys.
    pub is_restored: bool,
    pub term: u64,
    pub index: u64,
    pub version: Version,
    pub at: Timestamp,
}

/// An item learns of its entry, changes rows, and gives rise to statements and notes.
pub struct Context<'e> {
    pub entry: EntryInfo,
    pub tables: &'e mut Tables,
    pub output: Output,
    /// The token of the entry's last [`Item::Caller`](crate::entry::Item::Caller).
    pub caller: Option<&'e str>,
    /// That of the entry's next client's invocation.
    pub handler: Option<NamedHandler>,
    /// Whether the last answer to an operator says that nothing was changed.
    pub has_refused: bool,
    pub shared: SharedUse,
    layout: Arc<Layout>,
}

/// What an entry has had to do with shared data so far.
#[derive(Default)]
pub struct SharedUse {
    /// The digest in its last [`SharedStep::Table`](crate::entry::SharedStep::Table).
    pub table: Seal,
    pub has_changed: bool,
    /// The next commit ends an atomic call that has a shared entity.
    pub ends_call: bool,
}

impl<'e> Context<'e> {
    pub fn new(entry: EntryInfo, tables: &'e mut Tables, output: Output) -> Result<Self, Damaged> {
        Ok(Self {
            entry,
            layout: tables.layout()?,
            tables,
            output,
            caller: None,
            handler: None,
            has_refused: false,
            shared: SharedUse::default(),
        })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn set_layout(&mut self, layout: Layout) -> Result<(), Damaged> {
        self.tables.set_layout(layout)?;
        self.layout = self.tables.layout()?;
        Ok(())
    }

    pub fn owns(&self, entity: EntityRef) -> bool {
        self.layout.owns_slot(entity.slot(self.entry.shape.shards))
    }
}

/// Why an item was not applied.
pub enum Halt {
    /// It failed a check, and changed nothing. Every healthy replica finds the same.
    Void(&'static str),
    Damaged(Damaged),
}

impl From<Damaged> for Halt {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

#[inline]
pub fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Halt> {
    if holds { Ok(()) } else { Err(Halt::Void(otherwise)) }
}
