//! Notices when the whole process stands still, as when its machine is paused or starved.
//!
//! A thread of its own does nothing but sleep, so a keeper that is merely busy notices nothing.

use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Waking later than this is more than scheduling explains.
const SHORTEST_STALL: Duration = Duration::from_millis(15);

/// Calls `on_stall` with the length of each stall, for the life of the process.
pub(crate) fn watch(on_stall: impl Fn(Duration) + Send + 'static) -> std::io::Result<()> {
    let watch = move || {
        let mut last = Instant::now();
        loop {
            std::thread::sleep(LOOK_EVERY);
            let slept = std::mem::replace(&mut last, Instant::now()).elapsed();
            if slept > LOOK_EVERY + SHORTEST_STALL {
                on_stall(slept - LOOK_EVERY);
            }
        }
    };
    std::thread::Builder::new().name("stall-watch".into()).spawn(watch).map(drop)
}
