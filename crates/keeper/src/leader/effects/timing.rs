//! The times and rates by which leaders send effects.

use std::time::Duration;

use twinrun_proto::Backoff;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How long after a claim its worker is first asked about it. Most services have answered by then.
pub const FIRST_INQUIRY: Duration = ms(200);
/// How long past an effect's timeout its worker may stay silent before the claim counts as overdue.
pub const SILENT_SENDER: Duration = ms(5000);
/// How soon a leader looks again when it had no worker to send an effect.
pub const NO_WORKER: Duration = ms(200);
/// The same when the workers have only been quiet, and have just been pinged.
pub const AWAIT_PONG: Duration = ms(1);

/// A busy shard claims its effects this far apart. Their code has left the processor's cache by each
/// pass, here and on every replica, so a pass with one effect costs nearly as much as one with ten.
pub const GATHER_FOR: Duration = ms(5);
/// It is busy from this many finished calls and replies a second.
pub const GATHER_FROM_RATE: u32 = 10_000;

/// How often a pace is adjusted. It is longer than most services take to answer, so that the
/// answers to one pace are in before the next is chosen.
pub const PACE_PERIOD: Duration = ms(200);
/// A pace that has gone unused for this long is not saved up.
pub const PACE_BURST: Duration = ms(50);
/// The pace grows slowly for this long after a service has said that it is busy.
pub const CAUTION: Duration = ms(1000);
/// A service is paced for at least this long after it has said that it is busy.
pub const PACE_MEMORY: Duration = ms(10_000);
/// The longest that one answer's `Retry-After` holds back other effects. It may have been meant for
/// that effect alone, which waits for all of it.
pub const LONGEST_HOLD: Duration = ms(30_000);
/// Effects a second, for each shard, while a service fails. They find out when it is back.
pub const PROBE_RATE: f64 = 1.0;
/// Effects a second, for the whole cluster, at which a ramp starts. Any service should take that.
pub const RAMP_START: f64 = 50.0;
/// Effects a second, for the whole cluster, at which a backlog is released on top of new effects.
/// Each costs three log items and a handler, so this takes a small share from other work.
pub const DRAIN_RATE: f64 = 2000.0;
/// A shard's least share of that. A whole backlog may be in one shard of very many.
pub const LEAST_DRAIN_RATE: f64 = 100.0;
/// The longest that a claim waits behind the one before when a cut lets both go, for each shard that the
/// cluster has. So a cut's claims go out at 4,000 a second or more.
pub const LONGEST_RELEASE_GAP: Duration = Duration::from_micros(250);

/// The pause between a shard's requests for permits, while it wants more.
pub const PERMIT_PAUSE: Duration = ms(10);
/// How soon an unanswered request for permits is repeated, and how often a shard with effects in
/// flight reminds the coordinator of them.
pub const PERMIT_RETRY: Duration = ms(500);
/// A new coordinator grants nothing for this long, in which every shard tells it what is in flight.
pub const COORDINATOR_WARMUP: Duration = ms(1100);
/// A shard that has not asked for this long no longer has a share of the permits kept for it.
pub const WAITING_LAPSES: Duration = ms(100);
/// A split's parent counts the requests in flight that it has given away for this much longer.
pub const IN_FLIGHT_LAPSES: Duration = ms(5000);
/// How often a shard tells the coordinator how its senders have fared.
pub const RESULTS_EVERY: Duration = ms(100);
/// The time over which false accusations of senders are bounded.
pub const FAILURES_FADE: Duration = ms(3_600_000);
/// How long gathering evidence against a bad sender may take. The more attempts a sender makes in
/// this time, the more evidence is needed.
pub const SENDER_PATIENCE: Duration = ms(4000);
/// How long a bad sender is avoided, by how often it was before. Each return spoils a few effects.
pub const AVOID_SENDER: Backoff = Backoff::new(ms(60_000), ms(3_600_000));
/// For this long after it issued an inline effect, a build may send it although another was activated.
/// An effect that has waited longer, as at a pause, may be waiting for the new build's service.
pub const JUST_SUSPENDED: Duration = Duration::from_secs(5);
