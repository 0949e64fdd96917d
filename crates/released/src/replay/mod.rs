//! Applies one entry's items, each by the module that knows its kind.

mod directory;
mod effects;
mod holds;
mod inbox;
mod sends;
mod tables;
mod turns;

use serde::Serialize;
use twinrun_proto::disk::Damaged;

pub use self::tables::Rows;
use self::tables::{Slot, Tables};
use crate::entry::{Entry, Item};
use crate::proof::{Concluded, Reading, Statement, Unused};
use crate::rows::ViewKey;
use crate::view::{Change, View};
use crate::{Seal, ShardId, Timestamp};

/// Applies the entry at `index`, in a cluster that was founded with these `copies` and `shards`.
/// Returns the seal of all that it gave rise to, which is its share of the log's digest.
pub fn replay(
    (shard, index): (ShardId, u64),
    (copies, shards): (u8, u16),
    Entry { at, items, .. }: Entry,
    rows: &mut dyn Rows,
) -> Result<Seal, Damaged> {
    let (tables, (seals, voided, timers_set, view)) = (Tables(rows), Default::default());
    let mut this =
        Applying { shard, copies, shards, index, at, tables, seals, voided, timers_set, view };
    for item in items {
        let result = this.item(item);
        this.tolerate_void(result)?;
    }
    if let Some(slot) = this.view.take() {
        this.tables.save(&slot);
        slot.row.inspect(|view| this.say(view));
    }
    Ok(Seal::of(&(&this.seals, this.voided)))
}

struct Applying<'a> {
    shard: ShardId,
    copies: u8,
    shards: u16,
    index: u64,
    at: Timestamp,
    tables: Tables<'a>,
    seals: Vec<Seal>,
    voided: u64,
    timers_set: u32,
    view: Option<Slot<View>>,
}

#[derive(Serialize)]
enum AdminAnswer {
    Done,
    NotFound(String),
    Refused(String),
}

/// Why an item was not applied.
enum Halt {
    /// It failed a check, and changed nothing.
    Void,
    Damaged(Damaged),
}

impl From<Damaged> for Halt {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

fn ensure(holds: bool) -> Result<(), Halt> {
    if holds { Ok(()) } else { Err(Halt::Void) }
}

impl Applying<'_> {
    fn say(&mut self, statement: &impl Statement) {
        self.seals.push(statement.seal());
    }

    fn item(&mut self, item: Item) -> Result<(), Halt> {
        match item {
            Item::Turns { attestors, turns } => {
                for turn in turns {
                    let result = self.turn(&attestors, turn.candidate.subject.id(), turn);
                    self.tolerate_void(result)?;
                }
            }
            Item::Diverged { candidate, crew } => self.diverged(candidate, crew)?,
            Item::Fatal { candidate, message } => self.fatal(candidate, message)?,
            Item::Read { entity, nonce } => {
                let record = self.tables.record(&entity)?.row;
                self.say(&Reading { entity, nonce, record });
            }
            Item::Recall { id, nonce, .. } => match self.tables.get(&id)? {
                Some(conclusion) => self.say(&Concluded { id, conclusion }),
                None => self.say(&Unused { id, nonce }),
            },
            Item::Reoffer(send) => self.reoffer(send)?,
            Item::Reacknowledge { from, position } => self.reacknowledge(from, position)?,
            Item::Delivered { to, receipt } => self.delivered(to, receipt)?,
            Item::Park { send, reason } => self.park(send, reason)?,
            Item::Fire(timer) => self.fire(timer)?,
            Item::Claim { key, token } => self.claim(key, token)?,
            Item::Account { account, deduplicates } => self.account(account, deduplicates)?,
            Item::GiveUp { key, why } => self.give_up(key, why)?,
            Item::Restored(key) => self.restored(key)?,
            Item::Withhold(key) => {
                let answer = self.withhold(key)?;
                self.seals.push(Seal::of(&answer));
            }
            Item::Settle { key, settlement } => {
                let answer = self.settle(key, settlement)?;
                self.seals.push(Seal::of(&answer));
            }
            Item::Publish(view) => _ = self.view()?.get_or_insert(*view),
            Item::Change(change) => {
                let answer = self.change(&change)?;
                self.seals.push(Seal::of(&answer));
            }
        }
        Ok(())
    }

    fn change(&mut self, change: &Change) -> Result<AdminAnswer, Halt> {
        let at = self.at;
        let view = self.view()?.as_mut().ok_or(Halt::Void)?;
        let mut changed = view.clone();
        if let Err(why) = directory::apply(&mut changed, change, at) {
            return Ok(AdminAnswer::Refused(why));
        }
        if changed != *view {
            *view = View { version: view.version + 1, ..changed };
        }
        Ok(AdminAnswer::Done)
    }

    fn view(&mut self) -> Result<&mut Option<View>, Damaged> {
        let slot = self.view.take().map_or_else(|| self.tables.open(&ViewKey), Ok)?;
        Ok(&mut self.view.insert(slot).row)
    }

    fn tolerate_void(&mut self, result: Result<(), Halt>) -> Result<(), Damaged> {
        match result {
            Ok(()) => {}
            Err(Halt::Damaged(damage)) => return Err(damage),
            Err(Halt::Void) => self.voided += 1,
        }
        Ok(())
    }
}
