//! Holds the manual's table of round trips to what the calls take.

use twinrun_sim::{Failure, Load, Trial};

const MANUAL: &str = include_str!("../../../../docs/internals/architecture.md");
const ROUND_TRIP_US: u32 = 10_000;

fn documented(handler: &str) -> f64 {
    let row = MANUAL.lines().find(|line| line.starts_with(&format!("| `{handler}`:")));
    let cell = row.and_then(|row| row.split('|').nth(2)).expect("the manual has a row for it");
    cell.trim().parse().expect("the row ends with a number")
}

#[test]
fn each_handler_takes_the_documented_number_of_round_trips() -> Result<(), Failure> {
    let trial = Trial { round_trip_us: ROUND_TRIP_US, rough: false, calls: 200 };
    let timing = twinrun_sim::time(0, Load::Idle, trial)?;
    for handler in ["deposit", "transfer", "authorize"] {
        // Jitter can shorten a call too. With syncs and the lookup, it makes less than half a way.
        let ways = timing.percentile(handler, 50).as_micros() as f64 / f64::from(ROUND_TRIP_US / 2);
        assert_eq!(ways.round() / 2.0, documented(handler), "{handler}\n{timing}");
    }
    Ok(())
}
