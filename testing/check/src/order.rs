//! Promise 4: an entity's commits have one order, which every reader sees and real time respects.
//!
//! The opening and closing states count as reads, so an acknowledged commit that was later lost
//! (promise 1) shows here too.

use crate::account::{Account, Observation};
use crate::{Check, Micros, Report};

/// Sorts the account's observations into that order, and says whether it is sound.
pub fn check(account: &mut Account<'_>, report: &mut Report) -> bool {
    let read_at = |at, state| Observation { state, began: at, ended: at, change: None };
    account.observations.push(read_at(0, account.opening));
    account.observations.extend(account.closing.map(|state| read_at(Micros::MAX, state)));
    account.observations.sort_unstable_by_key(|s| (s.state.version, s.change.is_none(), s.began));

    let mut sound = true;
    let mut fail = |what: &str, a: &Observation, b: &Observation| {
        report.fail(Check::Order, account.name, format_args!("{what}: {a:?} and {b:?}"));
        sound = false;
    };
    // Of all that is ordered before the observation at hand, the one that began last.
    let mut latest: Option<&Observation> = None;
    for version in account.observations.chunk_by(|a, b| a.state.version == b.state.version) {
        let first = &version[0];
        for (nth, observation) in version.iter().enumerate() {
            if nth > 0 && observation.change.is_some() {
                fail("two commits have one version", first, observation);
            } else if observation.state != first.state {
                fail("one version has two balances", first, observation);
            }
            if let Some(earlier) = latest.filter(|earlier| earlier.began > observation.ended) {
                fail("the first began after the second ended, yet is older", earlier, observation);
            }
            // Reads of one version are not ordered among themselves, but they follow its commit.
            if observation.change.is_some() {
                latest = latest.into_iter().chain([observation]).max_by_key(|s| s.began);
            }
        }
        latest = latest.into_iter().chain(version).max_by_key(|s| s.began);
    }
    sound
}
