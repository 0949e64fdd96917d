//! Tells a lack of room that lasts from one that a burst causes.

use twinrun_proto::Moment;

use crate::leader::timing::{LOAD_WINDOW, OVERLOAD_AFTER};

/// For work that does not wait in a line, whose length would tell that.
#[derive(Default)]
pub struct Shortage {
    since: Moment,
    /// It is over unless room is lacking again by then.
    until: Moment,
}

impl Shortage {
    /// Room is lacking now. Returns whether that has gone on for so long that it is an overload.
    pub fn is_overload(&mut self, now: Moment) -> bool {
        if self.is_over(now) {
            self.since = now;
        }
        let is_overload = now - self.since >= OVERLOAD_AFTER;
        self.until = now + if is_overload { OVERLOAD_AFTER } else { 2 * LOAD_WINDOW };
        is_overload
    }

    pub fn is_over(&self, now: Moment) -> bool {
        now >= self.until
    }
}

#[test]
fn bursts_with_pauses_between_them_are_no_overload() {
    let first_overload = |apart| {
        let mut shortage = Shortage::default();
        (0..20).map(|nth| apart * nth).find(|at| shortage.is_overload(Moment(1) + *at))
    };
    assert_eq!(first_overload(LOAD_WINDOW), Some(OVERLOAD_AFTER));
    assert_eq!(first_overload(3 * LOAD_WINDOW), None);
}
