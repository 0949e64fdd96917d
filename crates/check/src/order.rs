//! Promise 4: an entity's commits have one order, which every reader sees and real time respects.
//!
//! The opening and closing states count as reads, so an acknowledged commit that was later lost
//! (promise 1) shows here too.

use crate::account::{Account, Sighting};
use crate::{Check, Micros, Report};

/// Sorts the account's sightings into that order, and says whether it is sound.
pub fn check(account: &mut Account<'_>, report: &mut Report) -> bool {
    let read_at = |at, state| Sighting { state, began: at, ended: at, change: None };
    account.sightings.push(read_at(0, account.opening));
    account.sightings.extend(account.closing.map(|state| read_at(Micros::MAX, state)));
    account.sightings.sort_unstable_by_key(|s| (s.state.version, s.change.is_none(), s.began));

    let mut sound = true;
    let mut fail = |what: &str, a: &Sighting, b: &Sighting| {
        report.fail(Check::Order, account.name, format_args!("{what}: {a:?} and {b:?}"));
        sound = false;
    };
    // Of all that is ordered before the sighting at hand, the one that began last.
    let mut latest: Option<&Sighting> = None;
    for version in account.sightings.chunk_by(|a, b| a.state.version == b.state.version) {
        let first = &version[0];
        for (nth, sighting) in version.iter().enumerate() {
            if nth > 0 && sighting.change.is_some() {
                fail("two commits have one version", first, sighting);
            } else if sighting.state != first.state {
                fail("one version has two balances", first, sighting);
            }
            if let Some(earlier) = latest.filter(|earlier| earlier.began > sighting.ended) {
                fail("the first began after the second ended, yet is older", earlier, sighting);
            }
            // Reads of one version are not ordered among themselves, but they follow its commit.
            if sighting.change.is_some() {
                latest = latest.into_iter().chain([sighting]).max_by_key(|s| s.began);
            }
        }
        latest = latest.into_iter().chain(version).max_by_key(|s| s.began);
    }
    sound
}
