//! Asks again the lookups that failed before an inline effect.
//!
//! Their failures are on the stored tape, so a handler that gives up because of one would do so at
//! every resumption, while it holds its entity. It is therefore played once more with those lookups
//! left open. That counts only if it still makes every other call on the tape, its effects included.

use twinrun_proto::tape::{Event, Observed, Tape};

/// What stands on a tape where a lookup's failure stood. It moves the clock and answers nothing.
pub(super) const LEFT_OPEN: Observed = Observed::Done;

pub(super) struct SecondTry {
    /// The tape as it was dispatched.
    pub stored: Tape,
    /// The places on it of the failures, in order.
    failures: Vec<usize>,
    /// How many tapes have proved to lack a failure that the handler needs.
    misses: usize,
    /// How many events the handler took before it gave up.
    owed: usize,
}

impl SecondTry {
    /// `None` if none of the `failed` calls has its failure on the stored tape.
    pub fn new(stored: &Tape, failed: &[u32], owed: usize) -> Option<Self> {
        let is_failure = |it: &Event| it.observed != LEFT_OPEN && failed.contains(&it.call);
        let events = stored.events.iter().enumerate();
        let failures: Vec<_> = events.filter(|(_, it)| is_failure(it)).map(|(at, _)| at).collect();
        (!failures.is_empty()).then(|| Self { stored: stored.clone(), failures, misses: 0, owed })
    }

    pub fn tape(&self) -> Tape {
        let mut tape = self.stored.clone();
        for (_, at) in self.failures.iter().enumerate().filter(|(nth, _)| !self.keeps(*nth)) {
            let event = &mut tape.events[*at];
            *event = Event::new(event.call, event.asked, event.at, LEFT_OPEN);
        }
        tape
    }

    /// The first tape keeps no failure. The next ones keep each by itself, and the last ones the
    /// earliest two, three and so on. Trying every set would take too long.
    fn keeps(&self, nth: usize) -> bool {
        match self.misses.checked_sub(self.failures.len()) {
            None | Some(0) => nth + 1 == self.misses,
            Some(last) => nth <= last,
        }
    }

    /// A handler that ends after too few events needed some failure to get as far as it did. This says
    /// whether there is then another tape to try.
    pub fn narrow(&mut self, taken: usize) -> bool {
        let has_another = taken < self.owed && self.misses + 1 < 2 * self.failures.len();
        self.misses += usize::from(has_another);
        has_another
    }
}
