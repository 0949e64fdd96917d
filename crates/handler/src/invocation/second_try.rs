//! Asks again the lookups that failed before an inline effect.
//!
//! Their failures are on the stored tape, so a handler that gives up because of one would do so at
//! every resumption, while it holds its entity. It is therefore played once more with those lookups
//! left open. That counts only if it still makes every other call on the tape, its effects included.
//!
//! It may need some of the failures to make those calls. Trials find out which: all are left open
//! at first, and a group that makes the handler miss an event is tried again in halves.

use std::collections::BTreeSet;
use std::ops::Range;

use twinrun_proto::tape::{Event, Observed, Tape};

/// What stands on a tape where a lookup's failure stood. It moves the clock and answers nothing.
pub(super) const LEFT_OPEN: Observed = Observed::Done;
/// The most events that all trials together may replay, so that they end well within an attempt's time.
const TRIAL_EVENTS: usize = 16 << 20;

pub(super) struct SecondTry {
    /// The tape as it was dispatched.
    pub stored: Tape,
    /// The places on it of the failures, in order. A group is a range of these.
    failures: Vec<usize>,
    /// The groups that the handler has proved to do without.
    unneeded: Vec<Range<usize>>,
    /// The group that is left open besides those. It is empty once the trials are over.
    on_trial: Range<usize>,
    /// The next to be tried is last.
    untried: Vec<Range<usize>>,
    trials_left: usize,
    /// How many events the handler took before it gave up.
    owed: usize,
}

impl SecondTry {
    /// `None` if none of the `failed` calls has its failure on the stored tape.
    pub fn new(stored: &Tape, failed: &BTreeSet<u32>, owed: usize) -> Option<Self> {
        let is_failure = |it: &Event| it.observed != LEFT_OPEN && failed.contains(&it.call);
        let events = stored.events.iter().enumerate();
        let failures: Vec<_> = events.filter(|(_, it)| is_failure(it)).map(|(at, _)| at).collect();
        (!failures.is_empty()).then(|| Self {
            stored: stored.clone(),
            unneeded: Vec::new(),
            on_trial: 0..failures.len(),
            untried: Vec::new(),
            failures,
            trials_left: TRIAL_EVENTS / owed,
            owed,
        })
    }

    pub fn tape(&self) -> Tape {
        let mut tape = self.stored.clone();
        let left_open = self.unneeded.iter().chain([&self.on_trial]);
        for at in left_open.flat_map(|group| &self.failures[group.clone()]) {
            let event = &mut tape.events[*at];
            *event = Event::new(event.call, event.asked, event.at, LEFT_OPEN);
        }
        tape
    }

    /// Whether a play that has taken so many events must stop, as more groups are yet to be tried.
    pub fn ends_trial(&self, taken: usize) -> bool {
        taken >= self.owed && !self.untried.is_empty()
    }

    /// Takes the end of a play, and says whether there is another tape to play. A handler that ends
    /// after too few events needed some failure in the group to get as far as it did.
    pub fn go_on(&mut self, taken: usize) -> bool {
        let (group, has_missed) = (self.on_trial.clone(), taken < self.owed);
        if group.is_empty() || !has_missed && self.untried.is_empty() {
            return false;
        }
        if !has_missed {
            self.unneeded.push(group);
        } else if group.len() > 1 {
            let middle = group.start.midpoint(group.end);
            self.untried.extend([middle..group.end, group.start..middle]);
        }
        self.trials_left = self.trials_left.saturating_sub(1);
        if self.trials_left == 0 {
            self.untried.clear();
        }
        self.on_trial = self.untried.pop().unwrap_or_default();
        true
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::{Seal, Timestamp};

    use super::*;

    /// The handler needs every failure but the last to make its effect. Playing it would take minutes.
    fn asks_last_again(failures: u32) -> bool {
        let failure = |call| Event::new(call, Seal(0), Timestamp(0), Observed::NoAnswer("".into()));
        let tape = Tape {
            events: (0..failures).map(failure).collect(),
            ..Tape::blank(Timestamp(0), [0; 16])
        };
        let (owed, last) = (tape.events.len(), tape.events.len() - 1);
        let mut second_try = SecondTry::new(&tape, &(0..failures).collect(), owed).unwrap();
        while second_try.go_on(if second_try.on_trial.start < last { 0 } else { owed }) {}
        second_try.tape().events[last].observed == LEFT_OPEN
    }

    #[test]
    #[should_panic = "its failure is final"]
    fn known_issue_a_failed_lookup_is_asked_again_beside_thousands_that_failed_together() {
        assert!(asks_last_again(2000));
        assert!(asks_last_again(4000), "its failure is final");
    }
}
