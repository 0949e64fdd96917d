//! The order in which one shard's effects go to one service.
//!
//! An inline effect holds its entity, and is withdrawn if it waits too long, so it must not stand
//! behind a backlog. Inline effects have a line of their own. The two lines take turns, so that
//! neither can use up all of a service's limit. But only an inline effect ever passes an earlier one.

use std::collections::VecDeque;

use twinrun_proto::effect::EffectKey;
use twinrun_shard::rows::{EffectRow, Stage};

#[derive(Default)]
pub struct Ready {
    /// Each effect comes after its number in the order of arrival.
    lines: [VecDeque<(u64, EffectKey)>; 2],
    arrived: u64,
    last_popped: u64,
    was_last_inline: bool,
}

fn line_of(row: &EffectRow) -> usize {
    usize::from(row.stage != Stage::Inline)
}

impl Ready {
    pub fn len(&self) -> usize {
        self.lines.iter().map(VecDeque::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn has_inline(&self) -> bool {
        !self.lines[0].is_empty()
    }

    pub fn push_back(&mut self, row: &EffectRow) {
        self.arrived += 1;
        self.lines[line_of(row)].push_back((self.arrived, row.key));
    }

    /// Puts back the effect that was popped last.
    pub fn push_front(&mut self, row: &EffectRow) {
        self.lines[line_of(row)].push_front((self.last_popped, row.key));
    }

    /// This ends no turn, as the effect may have been withdrawn, or may have to be put back.
    pub fn pop_front(&mut self) -> Option<EffectKey> {
        let [inline, committed] = &mut self.lines;
        let is_committed_next = inline.front().is_none_or(|(inline, _)| {
            self.was_last_inline && committed.front().is_some_and(|(it, _)| it < inline)
        });
        let (arrival, key) = if is_committed_next { committed } else { inline }.pop_front()?;
        self.last_popped = arrival;
        Some(key)
    }

    /// This effect has been claimed or passed over, so the other line goes next.
    pub fn end_turn(&mut self, row: &EffectRow) {
        self.was_last_inline = row.stage == Stage::Inline;
    }
}
