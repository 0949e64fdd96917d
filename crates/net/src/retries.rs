//! Pauses between attempts to reach a node.

use std::time::Duration;

use twinrun_proto::Backoff;

/// Counts failures in a row, and waits out a [`Backoff`] that starts short, so that a restarted node
/// is found at once.
#[derive(Clone, Debug)]
pub struct Retries {
    backoff: Backoff,
    failures: u32,
}

impl Retries {
    pub fn up_to(longest: Duration) -> Self {
        Self { backoff: Backoff::new(Duration::from_millis(10), longest), failures: 0 }
    }

    /// Jittered, so that nodes which lost the same peer do not return to it together.
    pub fn next_pause(&mut self) -> Duration {
        let pause = self.backoff.pause(self.failures);
        self.failures = self.failures.saturating_add(1);
        pause.mul_f64(rand::random_range(0.5..1.0))
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep(self.next_pause()).await;
    }

    pub fn reset(&mut self) {
        self.failures = 0;
    }
}

impl Default for Retries {
    fn default() -> Self {
        Self::up_to(Duration::from_millis(250))
    }
}
