//! Pauses between tries of something that has failed.

use std::time::Duration;

/// A pause that doubles with each failure, up to a limit. It holds no state, so that it can stand in
/// a table of constants: whoever retries counts the failures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest }
    }

    /// The pause after `earlier` earlier failures in a row.
    pub fn pause(self, earlier: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(earlier)).min(self.longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_doubles_up_to_its_limit() {
        let backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(50));
        let pauses = [0, 1, 2, 3, u32::MAX].map(|earlier| backoff.pause(earlier).as_millis());
        assert_eq!(pauses, [10, 20, 40, 50, 50]);
    }
}
