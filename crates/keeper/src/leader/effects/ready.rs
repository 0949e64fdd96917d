//! The order in which one shard's effects go to one service.
//!
//! An inline effect holds its entity, and is withdrawn if it waits too long, so it must not stand
//! behind a backlog. Inline effects have a line of their own. The two lines take turns, so that
//! neither can use up all of a service's limit.

use std::collections::VecDeque;

use twinrun_proto::effect::EffectKey;
use twinrun_shard::rows::{EffectRow, Stage};

#[derive(Default)]
pub struct Ready {
    lines: [VecDeque<EffectKey>; 2],
    /// The line that goes next, unless it is empty.
    turn: usize,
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

    pub fn push_back(&mut self, row: &EffectRow) {
        self.lines[line_of(row)].push_back(row.key);
    }

    pub fn push_front(&mut self, row: &EffectRow) {
        self.lines[line_of(row)].push_front(row.key);
    }

    /// This ends no turn, as the effect may have been withdrawn, or may have to be put back.
    pub fn pop_front(&mut self) -> Option<EffectKey> {
        self.lines[self.turn].pop_front().or_else(|| self.lines[1 - self.turn].pop_front())
    }

    /// This effect has been claimed or passed over, so the other line goes next.
    pub fn end_turn(&mut self, row: &EffectRow) {
        self.turn = 1 - line_of(row);
    }
}
