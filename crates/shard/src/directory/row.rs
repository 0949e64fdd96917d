//! The directory's one row, while an entry is applied.

use twinrun_proto::Seal;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::proof::Statement;
use twinrun_proto::version::Version;
use twinrun_proto::view::{Change, View};

use crate::context::{Context, Halt, ensure};
use crate::output::AnyStatement;
use crate::rows::ViewKey;
use crate::tables::Slot;

/// A forced recovery moves on to the next multiple of this, above every version that it has lost.
const VERSIONS_PER_RECOVERY: u64 = 1 << 32;

/// The view is decoded once however many changes the entry holds, as when hundreds of workers join.
#[derive(Default)]
pub struct ViewRow(Option<Box<Slot<View>>>);

impl ViewRow {
    pub fn publish(&mut self, cx: &mut Context, leaders: View, seal: Seal) -> Result<(), Halt> {
        ensure(Statement::seal(&leaders) == seal, "a damaged view")?;
        let (history, beginning) = (leaders.history, leaders.beginning);
        let (is_current, recoveries) =
            (cx.entry.version >= Version::ADDED_VIEW_FIELDS, cx.entry.term / TERMS_PER_RECOVERY);
        let (at, version) = (cx.entry.at, cx.entry.version);
        let stored = self.view(cx)?;
        let has_recovered =
            is_current && recoveries != stored.as_ref().map_or(0, |stored| stored.added.recoveries);
        let begins_restore =
            stored.is_none() && beginning.is_backup() && version >= Version::ONE_HOLD;
        // Only after lost commits can a keeper have a true view that is newer than the directory's.
        // Shards have acted on that one, and going back could forget a split, and a shard with it.
        stored.take_if(|stored| stored.version < leaders.version && (has_recovered || !is_current));
        let view = stored.get_or_insert(leaders);
        if has_recovered {
            let least = if version >= Version::RANKED_RECOVERIES { recoveries } else { 0 };
            let multiple = least.max(view.version / VERSIONS_PER_RECOVERY + 1);
            view.version = multiple.saturating_mul(VERSIONS_PER_RECOVERY);
            super::hold::upgrade(view, version);
            view.added.recoveries = recoveries;
            super::orders::note_recovery(&mut view.added.revisions, at);
        } else if begins_restore {
            // An order that was meant for the old cluster must not end this one's hold.
            view.version += 1;
            super::orders::note_recovery(&mut view.added.revisions, at);
        }
        // A view that the release stored names no history.
        if view.history == Default::default() {
            (view.history, view.beginning) = (history, beginning);
        }
        Ok(())
    }

    pub fn change(&mut self, cx: &mut Context, change: &Change) -> Result<AdminAnswer, Halt> {
        let view = self.view(cx)?.as_mut().ok_or(Halt::Void("a change before any view"))?;
        let mut changed = view.clone();
        // The first change after a full stop may set a field that earlier versions do not store.
        if cx.entry.version >= Version::ADDED_VIEW_FIELDS {
            super::hold::upgrade(&mut changed, cx.entry.version);
        }
        let answer = match super::apply_logged(&mut changed, change, cx.entry.at) {
            Ok(answer) => answer,
            Err(why) => return Ok(AdminAnswer::Refused(why)),
        };
        if changed != *view {
            *view = View { version: view.version + 1, ..changed };
        }
        Ok(answer)
    }

    /// Writes and states the view, if an item has used it.
    pub fn finish_entry(self, cx: &mut Context) {
        if let Some(view) = self.0.inspect(|slot| cx.tables.save(slot)).and_then(|slot| slot.row) {
            cx.output.declare(AnyStatement::View(Box::new(view)));
        }
    }

    fn view(&mut self, cx: &mut Context) -> Result<&mut Option<View>, Damaged> {
        let slot = self.0.take().map_or_else(|| cx.tables.open(&ViewKey).map(Box::new), Ok)?;
        Ok(&mut self.0.insert(slot).row)
    }
}
