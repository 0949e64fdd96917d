//! When each open call is next sent again, or given up.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use twinrun_proto::Moment;

/// Nearly every call is answered before its time comes, so setting and clearing must be cheap. Calls
/// that wake at one moment share an entry, and one that is cleared is only counted out of it.
#[derive(Default)]
pub(super) struct Wakes(BTreeMap<Moment, Due>);

#[derive(Default)]
struct Due {
    numbers: Vec<u64>,
    uncleared: usize,
}

impl Wakes {
    pub fn set(&mut self, at: Moment, number: u64) {
        let due = self.0.entry(at).or_default();
        due.numbers.push(number);
        due.uncleared += 1;
    }

    /// For one of the calls that were set to wake at this moment, and have not been taken.
    pub fn clear(&mut self, at: Moment) {
        if let Entry::Occupied(mut due) = self.0.entry(at) {
            due.get_mut().uncleared -= 1;
            if due.get().uncleared == 0 {
                due.remove();
            }
        }
    }

    pub fn next(&self) -> Moment {
        self.0.first_key_value().map_or(Moment::NEVER, |(at, _)| *at)
    }

    /// The earliest moment that has come, with its calls. Some of those may have been cleared since.
    pub fn take_due(&mut self, now: Moment) -> Option<(Moment, Vec<u64>)> {
        let (at, due) = self.0.first_entry().filter(|it| *it.key() <= now)?.remove_entry();
        Some((at, due.numbers))
    }
}

#[test]
fn a_moment_is_awaited_until_the_last_of_its_calls_is_cleared() {
    let mut wakes = Wakes::default();
    for (at, number) in [(20, 1), (10, 2), (10, 3), (20, 4)] {
        wakes.set(Moment(at), number);
    }
    for (cleared, next) in [(10, 10), (20, 10), (10, 20)] {
        wakes.clear(Moment(cleared));
        assert_eq!(wakes.next(), Moment(next));
    }
    assert_eq!(wakes.take_due(Moment(19)), None);
    assert_eq!(wakes.take_due(Moment(20)), Some((Moment(20), vec![1, 4])));
    assert_eq!(wakes.next(), Moment::NEVER);
}
