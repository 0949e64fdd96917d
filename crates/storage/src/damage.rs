//! When this process last found stored data damaged. A keeper repairs itself, so without an alert
//! nobody would hear of a failing disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

static LAST_FOUND: AtomicU64 = AtomicU64::new(0);

pub fn note_damage() {
    LAST_FOUND.store(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), Relaxed);
}

/// In seconds since the Unix epoch, or 0 if none was found.
pub fn last_damage() -> u64 {
    LAST_FOUND.load(Relaxed)
}

/// Logs damage as an error, with the arguments of a `tracing` event, and notes it.
macro_rules! report {
    ($($event:tt)*) => {{
        $crate::note_damage();
        tracing::error!($($event)*)
    }};
}
pub(crate) use report;
