//! How fast a shard looks up its unknown effects. Both their schedule and their preludes keep to it.

use std::time::Duration;

use twinrun_proto::effect::LOOK_UP;
use twinrun_proto::view::ServicePolicy;

/// Lookups of unknown effects a second, for the whole cluster and one service. Any service should take that.
const LOOKUP_RATE: f64 = 50.0;
/// A shard's least share of that.
const LEAST_LOOKUP_RATE: f64 = 2.0;
/// The timeout that workers give such a lookup.
const LOOKUP_TIME: Duration = Duration::from_secs(5);

/// The time between two of a shard's lookups. A service that stalls holds each for its whole timeout.
pub fn lookup_interval(policy: ServicePolicy, shards: u16) -> Duration {
    let shards = f64::from(shards.max(1));
    let in_flight = policy.max_in_flight.map(|it| f64::from(it) / LOOKUP_TIME.as_secs_f64());
    let limits = in_flight.into_iter().chain(policy.max_per_s.map(f64::from));
    let usual = (LOOKUP_RATE / shards).max(LEAST_LOOKUP_RATE);
    let rate = limits.fold(usual, |rate, limit| rate.min(limit / shards));
    Duration::from_secs_f64((1.0 / rate).min(LOOK_UP.pause(u32::MAX).as_secs_f64()))
}
