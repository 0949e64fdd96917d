//! Every timeout and interval of the scheduler.

use std::time::Duration;

use twinrun_proto::Backoff;

const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

// The scheduler's own clock.

/// Timers are rounded up to a millisecond, so a wake-up this late is still on time.
pub const WAKE_TOLERANCE: Duration = ms(2);
/// What a later wake-up counts for, so that a thread which is always late still finds stalls.
pub const LATE_WAKE_COUNTS: Duration = us(500);

// Waiting for workers.

/// How far a copy may lag behind its crew in a calm pool. A spare costs only one more copy.
pub const LEAST_PATIENCE: Duration = ms(3);
/// The same in the noisiest pool. A worker that is later than this is faulty, however busy all are.
pub const MOST_PATIENCE: Duration = ms(250);
/// How often the workers' recent lags are turned into a limit on that patience.
pub const PATIENCE_REFRESH: Duration = ms(20);
/// A worker's worst lag fades at this pace, so that one hiccup soon stops raising the limit.
pub const LAG_HALF_LIFE: Duration = ms(500);
/// A batch that took longer says more about its worker than about the network.
pub const LONGEST_ROUND_TRIP: Duration = ms(10);
/// The least silence after which a worker's lookups are given up, as they must then be repeated.
pub const LEAST_FOR_LOOKUPS: Duration = ms(20);
/// A whole crew is given up this much later. The lookups that a stopped worker held are thus probed
/// first, and do not share a worker with the probe of the request that may have stopped it.
pub const MORE_FOR_CREWS: Duration = ms(20);
/// Each silent crew doubles the wait for the next up to this, as the pool may just be starved.
pub const MOST_FOR_CREWS: Duration = ms(500);
/// One such doubling is forgotten in this time.
pub const DOUBLING_LASTS: Duration = secs(60);
/// The longest that a worker which owes work goes without a ping.
pub const LONGEST_QUIET: Duration = ms(100);
/// A roll call tells a long wait from a lost message. The pause is the attempt's age, so it doubles.
pub const ROLL_CALL: Backoff = Backoff::new(ms(100), secs(1));
/// Lets the workers' word that a handler is overdue arrive before its attempt is given up.
pub const OVERDUE_GRACE: Duration = ms(500);

// Workers' health.

/// Stalls are found by the work itself, so this only keeps health and clock readings fresh. It must be
/// under [`CLOCK_SKEW`](twinrun_proto::limits::CLOCK_SKEW), or the readings would witness no time.
pub const HEARTBEAT: Duration = secs(4);
/// An unanswered ping is repeated after half the silence so far, within these bounds.
pub const PING_AGAIN: Backoff = Backoff::new(ms(20), ms(500));
/// A worker that is behind for longer is shown as slow. Less is not worth an operator's attention.
pub const SLOW_AFTER: Duration = ms(50);
/// A worker that ignores pings for this long does not count towards a crew that its keeper reaches.
pub const UNREACHED_AFTER: Duration = ms(400);
/// A keeper that has reached no crew for this long hands over. Calls are then served within 2 s.
pub const CUT_OFF_AFTER: Duration = ms(300);
/// A worker that ignores pings for this long is taken for down, and nothing waits for it.
pub const DOWN_AFTER: Duration = secs(1);
/// A worker that has caught up is avoided for twice its outage, and at most for this long.
pub const LONGEST_REST: Duration = secs(2);
/// Falling behind again this soon after a rest doubles the next rest.
pub const RELAPSE_WITHIN: Duration = secs(1);
/// How long work may find no workers before the log says so.
pub const BACKLOG_WARNING: Duration = secs(10);

// Choosing workers.

/// An effect is claimed only for a worker that was heard from within this time.
pub const SENDER_HEARD: Duration = ms(50);
/// A keeper is busy above one step in this time, or 8,000 a second. Below that, packets cost little.
pub const BUSY_PACE: Duration = us(125);
/// From this cost for each step, work is worth spreading.
pub const COSTLY_STEP: Duration = us(50);
/// The most that a batch's handlers should compute, as its last run waits for all the others.
pub const BATCH_COMPUTING: Duration = us(2500);
/// Workers are full while their work waits this long to start, on average. That is two costly batches.
pub const FULL_BACKLOG: Duration = ms(5);
/// What a worker's one thread for cheap work is booked for. These two are generous guesses, so that a
/// packed worker has time to spare. One that falls behind all the same says so in its reports.
pub const PER_BATCH: Duration = us(20);
pub const PER_STEP: Duration = us(6);
/// The same for its thread for lookups, at three times the cost. Nothing reports a queue of lookups, and each open one needs a connection.
pub const PER_PRELUDE: Duration = us(200);
/// A packed worker takes no more while it is booked this far ahead. It must be more than the
/// passes of a keeper's threads book at once, or the crew would change with each.
pub const PACKED_UP_TO: Duration = ms(3);
/// The packed workers shift by one this often, so that none goes untried for long. Keepers shift
/// together, by the wall clock, and so stay out of each other's way.
pub const SHIFT_EVERY: Duration = ms(200);
/// Costly work goes to another keeper's workers only when this keeper's are booked so far ahead.
pub const SPILL_AFTER: Duration = ms(2);
/// No booking reaches further ahead, which bounds how long a wrong estimate can mislead.
pub const BOOKING_HORIZON: Duration = ms(100);
/// The pause between two widenings of the reach, in which the new workers answer.
pub const WIDEN_EVERY: Duration = ms(100);
/// A worker beyond the reach is let go after so long without work, which closes its link.
pub const LINGER: Duration = secs(30);

// Requests that take down their workers.

/// A probe's worker is pinged this often, so that its loss can be dated.
pub const PROBE_PING: Duration = ms(100);
/// The wait after a lost probe, in which it shows if many machines are failing together.
pub const COOL_OFF: Duration = ms(250);
/// Each request adds a part of this, so that two which were lost together do not meet again.
pub const COOL_OFF_SPREAD: Duration = secs(1);
/// How long a request is withheld after each further lost probe. A sound one that was unlucky is
/// soon let through, and a deadly send that is offered again and again seldom costs a worker.
pub const WITHHELD: Backoff = Backoff::new(secs(5), secs(600));
/// How often other schedulers are told what is withheld. A keeper that restarts takes longer to lead.
pub const TELL_WITHHELD: Duration = ms(250);
/// An incident is forgotten once no worker has repeated it for this long, as its cause may be gone.
pub const INCIDENT_KEPT: Duration = secs(600);

// Divergences.

/// How often retries that wait for their handler's budget are looked at. It earns one in this time.
pub const POLL_RETRIES: Duration = ms(5);
/// How long a round of replays waits for its first answer, and for the rest after that. A slow
/// handler gets longer.
pub const FIRST_REPLAY: Duration = secs(2);
pub const LAST_REPLAY: Duration = ms(50);
/// A handler that reads the system clock in whole seconds diverges just as a second turns, and its
/// replays agree until the next one does. So a machine's first fault is replayed again after this.
pub const SECOND_LOOK: Duration = ms(1100);
/// Other keepers avoid that machine for the second look, and until any strike has reached them.
pub const AVOID_ACCUSED: Duration = ms(1500);
/// A suspect is avoided for longer than any analysis takes, whose end sets the time anew.
pub const AVOID_SUSPECT: Duration = secs(10);
/// The same if there was no budget for an analysis, or it proved nothing.
pub const AVOID_UNPROVEN: Duration = secs(1);
/// How long a worker that damaged an event is avoided. Nothing shows that the damage was its own.
pub const AVOID_DAMAGER: Duration = secs(10);
/// How long a corrupt worker is avoided, in case the directory is down or can quarantine no more.
pub const AVOID_CORRUPT: Duration = secs(60);
/// How long the finding that a handler is nondeterministic shields machines from its divergences.
pub const ERRATIC_FOR: Duration = secs(10);
/// How often it is analysed again meanwhile, since the cause may have been many bad machines.
pub const ERRATIC_RECHECK: Duration = secs(1);
/// A divergence that is not analysed is only counted, if its handler has a report this recent.
pub const SIMILAR_WITHIN: Duration = secs(10);

const _: () = assert!(HEARTBEAT.as_millis() < twinrun_proto::limits::CLOCK_SKEW.as_millis());
