//! The times and counts that replicas apply to effects.

use std::time::Duration;

use twinrun_proto::Backoff;

/// The pause before an effect that was not sent is claimed again. The service saw nothing, and an
/// outage opens the circuit breaker, so it need not grow.
pub const RECLAIM: Duration = Duration::from_millis(50);
/// An effect that its sender could not read may wait long for another build. Its pause is half of its
/// age, up to this.
pub const LONGEST_UNREADABLE_PAUSE: Duration = Duration::from_secs(10);
/// The pause before the next attempt at an effect that reached its service. Its limit is how long
/// the last effects wait after an outage has ended.
pub const RESEND: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));
/// A `Retry-After` beyond this is taken for a mistake, and cut to it.
pub const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(24 * 3600);
/// How many attempts an effect gets while its answers are unlikely to change. More than one,
/// because the fault may lie with its sender.
pub const PERSISTENT_ATTEMPTS: u32 = 3;
