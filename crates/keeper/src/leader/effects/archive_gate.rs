//! What a leader knows of the archive's cuts, for [the claims that it holds](super::claims).

use twinrun_proto::Moment;
use twinrun_proto::archive::{Archived, LONGEST_CLAIM_HOLD};
use twinrun_proto::view::View;

use crate::Archiving;

#[derive(Default)]
pub struct ArchiveGate {
    pub archiving: Archiving,
    archived: Archived,
    has_new_cut: bool,
    open_until: Moment,
    /// Whether claims must wait for a cut. This and `is_open` are as of the last review.
    pub is_required: bool,
    /// Whether they must, and cuts that can be restored keep coming.
    pub is_open: bool,
}

impl ArchiveGate {
    /// An index names one of this leader's entries only in its own term.
    pub fn note_archived(&mut self, term: u64, archived: Archived) {
        let is_news = archived != self.archived && !archived.precedes(self.archived);
        if archived.through.term == term && is_news {
            (self.archived, self.has_new_cut) = (archived, true);
        }
    }

    pub fn close_until_next_cut(&mut self) {
        (self.open_until, self.has_new_cut) = (Moment::default(), false);
    }

    /// Returns whether a cut has come since the last review.
    pub fn review(&mut self, now: Moment, view: &View) -> bool {
        if self.has_new_cut {
            self.open_until = now + LONGEST_CLAIM_HOLD;
        }
        self.is_required = self.is_required_under(view);
        self.is_open =
            self.is_required && self.archived.restorable_to.is_some() && now < self.open_until;
        std::mem::take(&mut self.has_new_cut)
    }

    pub fn is_required_under(&self, view: &View) -> bool {
        self.archiving.is_required_under(view)
    }

    pub fn holds(&self, index: u64) -> bool {
        self.is_open && index <= self.index()
    }

    pub fn index(&self) -> u64 {
        self.archived.through.index
    }
}

#[test]
fn a_keeper_with_an_archive_holds_claims_while_the_policy_is_off() {
    use twinrun_proto::view::{Node, Role, Shape};

    let view = View::founding(Shape { copies: 2, shards: 1 }, vec![Node::named("k", Role::Keeper)]);
    let mut gate = ArchiveGate { archiving: Archiving::Always, ..ArchiveGate::default() };
    gate.review(Moment::default(), &view);
    assert!(!view.retention.archive && gate.is_required && !gate.holds(1));
}

#[test]
fn an_idle_leader_hears_of_a_cut_whose_time_was_set_back() {
    use twinrun_proto::Timestamp;

    let mut gate = ArchiveGate::default();
    for time in [Timestamp(9), Timestamp(1)] {
        gate.close_until_next_cut();
        gate.note_archived(0, Archived { restorable_to: Some(time), ..Archived::default() });
        assert!(gate.has_new_cut);
    }
}
