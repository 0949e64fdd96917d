//! Adds commits to the history.

use twinrun_proto::codec;
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::request::RecordRef;
use twinrun_proto::version::Version;

use super::page::{Commit, LEVEL_BITS, PAGE_BYTES};
use super::time_index::{self, OpenBlock};
use super::{spans, terms};
use crate::context::Context;
use crate::in_place::{CommitRef, Put, put_links};
use crate::rows::{Links, OpenPage, OpenPageKey, PageId};
use crate::tables::Slot;

/// Keeps the open page from one entry to the next.
#[derive(Default)]
pub struct Writer {
    open: Option<Slot<OpenPage>>,
    is_changed: bool,
    block: OpenBlock,
    /// The latest that is known to be among the feed's terms.
    term: Option<u64>,
}

impl Writer {
    /// Adds a [`Commit`]. `links` are those of the entity's state row, and are moved
    /// on to it.
    pub fn append(
        &mut self,
        cx: &mut Context,
        entity: &str,
        cause: Option<Cause>,
        commit: &CommitRef,
        links: &mut Links,
    ) -> Result<(), Damaged> {
        let decided_at = commit.call.map(|call| call.decision.at).unwrap_or_default();
        self.block.note_commit(commit.record.at.max(decided_at));
        let page = self.open_page(cx)?;
        let (out, RecordRef { version, at, .. }) = (&mut page.commits, commit.record);
        let levels = 1 + (version.trailing_zeros() / LEVEL_BITS) as usize;
        out.put_bytes(entity.as_bytes());
        out.put_varint(version);
        out.put_word(at.0);
        match commit.call {
            None => out.put_bytes(commit.handler.as_bytes()),
            Some(call) => out.put_bytes(call.appended_to(commit.handler).as_bytes()),
        }
        Cause::put(cause.and_then(Cause::for_history), entity, out);
        out.put_bytes(commit.events);
        put_links(&links[..levels.min(links.len())], out);
        for level in 0..levels {
            match links.get_mut(level) {
                Some(link) => *link = page.id,
                None => links.push(page.id),
            }
        }
        if page.commits.len() >= PAGE_BYTES {
            self.close_page(cx)?;
        }
        Ok(())
    }

    /// Adds a gap, and closes its page so that a reader who starts now is past it.
    pub fn mark_gap(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        self.block.note_commit(cx.entry.at);
        let gap = codec::encode(&Commit::gap(cx.entry.at));
        self.open_page(cx)?.commits.extend_from_slice(&gap);
        self.close_page(cx)
    }

    /// Moves the open page to the history's table, unless it is empty.
    pub fn close_page(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let page = self.open_page(cx)?;
        if !page.commits.is_empty() {
            let sum_before = cx.tables.sum.seal();
            cx.tables.replace_bytes(Table::History, &page.id.key(), None, Some(&page.commits));
            if cx.entry.version >= Version::HISTORY_SPANS {
                let added = (cx.tables.sum.seal() - sum_before, page.commits.len());
                spans::note_page(cx.tables, (page.id, cx.entry.at), added)?;
            }
            page.commits.clear();
            page.commits.shrink_to(4 * PAGE_BYTES);
            let closed = page.id;
            page.id.number += 1;
            if cx.entry.version >= Version::TIME_INDEX {
                time_index::extend(cx.tables, closed, &mut self.block)?;
            } else {
                self.block = OpenBlock::default();
            }
        }
        Ok(())
    }

    /// Writes the open page to its row, before anything reads the history and at the entry's end.
    pub fn flush(&mut self, cx: &mut Context) {
        if let Some(slot) = self.open.as_mut().filter(|_| std::mem::take(&mut self.is_changed)) {
            cx.tables.save_and_keep(slot);
        }
    }

    #[inline]
    fn open_page(&mut self, cx: &mut Context) -> Result<&mut OpenPage, Damaged> {
        if self.term != Some(cx.entry.term) {
            terms::note_change(cx)?;
            self.term = Some(cx.entry.term);
        }
        let slot = match &mut self.open {
            Some(slot) => slot,
            closed => closed.insert(cx.tables.open(&OpenPageKey)?),
        };
        self.is_changed = true;
        let id = PageId { shard: cx.entry.shard, number: 0 };
        Ok(slot.row.get_or_insert_with(|| OpenPage { id, commits: Vec::new() }))
    }
}
