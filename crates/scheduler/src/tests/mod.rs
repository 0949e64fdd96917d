//! The scheduler against real worker engines, on virtual time.

mod agreement;
mod analysis;
mod builds;
mod chains;
mod chaos;
mod handlers;
mod hazards;
mod host;
mod leader;
mod placement;
mod rig;
mod shared;
mod stalls;

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn payer(nth: usize) -> twinrun_proto::Entity {
    format!("account/{nth}").parse().unwrap()
}
