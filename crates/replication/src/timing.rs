//! Every timeout of the replication layer. Safety rests on none of them, except that
//! [`LOST_TIME_ALLOWED`] and [`STANDSTILL_ALLOWED`] bound how far a machine can be reverted with its memory unnoticed.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A leader with work sends a heartbeat to a follower that it has sent nothing for this long.
pub const BUSY_BEAT: Duration = ms(25);
/// A follower that has not answered for six heartbeats is not counted on.
pub const BUSY_PATIENCE: Duration = ms(150);
/// A leader with no work for this long turns quiet, so that an idle cluster costs next to nothing.
pub const QUIET_AFTER: Duration = ms(2000);
pub const QUIET_BEAT: Duration = ms(200);
/// A follower that has been silent for this long may be waiting for a large append on a slow link.
pub const PULSE_AFTER: Duration = ms(100);
/// A follower whose disk keeps it from acknowledging still answers this often, to show that it lives.
pub const ACK_EVERY: Duration = ms(20);

/// A follower that hears nothing from its leader for this long campaigns. It is long, so that a
/// leader that is only busy keeps its place. A dead or paused process is noticed much sooner, by
/// the links, whose keepalives do not wait for any shard's work.
pub const LEADER_TIMEOUT: Duration = ms(1000);
/// How long the winner of an election has to say so.
pub const ELECTION_TIMEOUT: Duration = ms(150);
/// Between one follower's campaign and the next one's, so that they seldom split the vote.
pub const STAGGER: Duration = ms(20);
/// Lets the other follower notice the same broken link, or it would refuse the pre-vote.
pub const AFTER_LEADER_LOST: Duration = ms(2);
/// A campaign that gets nowhere is repeated after a random time in this range.
pub const CAMPAIGN_AGAIN: std::ops::Range<Duration> = ms(60)..ms(180);
/// How much later an unfit replica campaigns. It still does, as it may have the only complete log.
pub const UNFIT_DELAY: Duration = ms(300);
/// The same for one that was just caught. Even unfit peers go before it.
pub const CAUGHT_DELAY: Duration = ms(1200);
/// One change of leader is forgotten for each such span without another.
pub const CALM: Duration = ms(5000);
/// A leader that hears from no follower for this long steps down.
pub const ISOLATION: Duration = ms(1000);
/// A group that has had no leader for this long is reported as waiting. One election is shorter.
pub const LEADERLESS_GRACE: Duration = ms(1000);
/// An operator's override lapses if it has given no leader by then. Several slow elections are shorter.
pub const ORDER_LASTS: Duration = ms(15_000);

/// A leader whose successor has not taken over by then steps down.
pub const HANDOVER_TIMEOUT: Duration = ms(150);
/// The leader steps down much sooner if its successor says nothing, as the shard serves nobody during
/// a hand-over. A successor that was only slow loses nothing by it, as it has been told to campaign.
pub const SUCCESSOR_SILENCE: Duration = ms(40);
/// How long the preferred replica must have been well before it is given the lead back.
pub const PREFERRED_WELL_FOR: Duration = ms(3000);

/// A replica that is silent for this long is absent. It loses its seat if the others could otherwise not
/// restart or lose a disk. They hold their logs for it until it has caught up.
pub const ABSENT_AFTER: Duration = ms(1500);
/// A move is hopeless if its leader has not heard from the new keeper for this long.
pub const OUT_OF_REACH_AFTER: Duration = ms(5000);
/// A replica gives up its vote if its monotonic clock loses more than this against a peer's,
pub const LOST_TIME_ALLOWED: Duration = ms(500);
/// besides this share of the time since that last heard it. NTP changes each clock's rate by half as much.
pub const CLOCK_DRIFT_ONE_IN: u32 = 1000;
/// It also does if its thread has stood still for longer than this, as after a revert whose lost time a
/// hypervisor has made up. A busy host stalls for far less, and must not cost two keepers their votes.
pub const STANDSTILL_ALLOWED: Duration = ms(60_000);
/// A replica passes on to each peer what it has heard of the others' clocks this often.
pub const PASS_ON_AGES_EVERY: Duration = ms(200);
/// A vacant seat is kept for this long after a change, for a keeper that may be about to fill it.
pub const CHANGE_PATIENCE: Duration = ms(300);
/// A follower is level with its leader only if it syncs each entry within this long.
pub const LEVEL_WITHIN: Duration = ms(1000);
/// A second process under a node's name is heard once the first has missed two heartbeats.
pub const SUPERSEDE_AFTER: Duration = ms(60);
/// A fenced disk may start again as a new replica once its replacement has been silent this long.
pub const VACANT_AFTER: Duration = ms(5000);
/// A peer whose log has forked from this one says so at each campaign, which is far more often.
pub const FORK_HEARD_WITHIN: Duration = ms(2000);

/// Verdicts that are this late may have been lost with a link, and are asked for again.
pub const REPEAT_AFTER: Duration = ms(40);
/// Replicas that disagree for this long, with no majority, all look for damage.
pub const RECHECK_AFTER: Duration = ms(500);

/// The allowance of old entries for followers that are behind is topped up this often.
pub const CATCH_UP_STEP: Duration = ms(1);
/// A leader sends old entries slowly for this long after it last logged anything.
pub const CATCH_UP_YIELDS_FOR: Duration = ms(20);
/// A leader keeps its log for a follower that is behind until that has not advanced for this long.
pub const LAGGARD_PATIENCE: Duration = ms(10_000);
/// The replicas of a split's child start one after another, as each has saved its store. The others
/// wait this long for the one that should lead, so that the lead need not move again under load.
pub const AWAIT_PREFERRED: Duration = Duration::from_millis(500);
