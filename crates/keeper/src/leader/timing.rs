//! Every timeout and interval of a shard's leader.

use std::time::Duration;

use twinrun_proto::Backoff;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A new leader is sent at once all that waited for the election. Let in together, it would reach
/// the workers and the other shards in one lump, so for this long it is admitted in portions.
pub const EASE_IN_FOR: Duration = ms(1000);
/// The limit on open calls is judged anew after each window of this length.
pub const LOAD_WINDOW: Duration = ms(50);
/// Work is late if it waited this long for the cluster, beyond the network's share. Waits for outside
/// services do not count.
pub const LATE: Duration = ms(50);
/// The same while a lane works all the time. It is eight of its beats, of which a call takes
/// about four. After a longer wait, guesses are withdrawn and sends need rows, so each costs more.
pub const LATE_WHILE_FULL: Duration = ms(12);
/// Both are later by this much for each plain beat by which the beat is stretched. With less, the few
/// slowest of many shards would hold all their senders to batches of one send.
pub const LATER_FOR_EACH_BEAT: Duration = ms(30);
/// Callers who ask for too much for this long are an overload, which is over once none has been refused
/// for as long. A shorter excess is a burst, and drains.
pub const OVERLOAD_AFTER: Duration = ms(400);
/// The calls that gather while a shard is held up, as by a pause or a slow disk, may wait this long.
pub const LONGEST_STALL: Duration = ms(1000);
/// Even in a line that does not grow, calls are refused if they have not started by then.
pub const LONGEST_WAIT_FOR_ROOM: Duration = ms(5000);
/// A receiver is far behind once its backlog of sends has been large for this long. A failover is shorter.
pub const BEHIND_AFTER: Duration = ms(1000);
/// Its senders believe that for this long, and are told again in each [`LOAD_WINDOW`].
pub const BEHIND_FOR: Duration = ms(200);
/// A call that has been open this long waits for something of its own, and takes no others' room.
pub const LONG_WAIT: Duration = ms(500);
/// How often calls and runs are checked for long waits.
pub const SWEEP_WAITS_EVERY: Duration = ms(100);
/// A run on a large state that has been out this long is not on its way, and makes room for others.
/// One whose crew says that it waits does so at once.
pub const SLOW_RUN: Duration = ms(2000);
/// After a search through all of an entity's sends, there is none for this long for each that it passed.
pub const REST_FOR_EACH_SEARCHED: Duration = Duration::from_micros(1);
/// How often a leader looks whether the sends that the quota has stopped may run again.
pub const REVIEW_QUOTA_EVERY: Duration = ms(20);
/// Once a full heap has made no room for so long, a leader looks for held sends that keep it from draining.
pub const QUOTA_STUCK_AFTER: Duration = ms(200);
/// A shard's word on how full it is outlasts its failover. It repeats it in each [`LOAD_WINDOW`].
pub const FILLS_HOLD_FOR: Duration = ms(2000);
/// The pause before a suspended invocation that asked to be tried again is run. It holds its entity
/// meanwhile, so the pause does not grow.
pub const RESUME_AFTER: Duration = ms(250);
/// How often a leader logs for how long that has gone on. Its successor does not count the rest.
pub const LOG_PUT_OFF_EVERY: Duration = ms(2000);
/// How often a leader looks whether the sends that a fence has stopped may run again.
pub const REVIEW_FENCES_EVERY: Duration = ms(20);

/// A batch is logged along with its first turn, which costs no extra entry. If no turn comes in this
/// time, as when its entities are busy, it is logged alone so that its sender may go on.
pub const ACCEPT_WITHIN: Duration = ms(20);
/// A guess is withdrawn if its proof has not come in twice the time that its sender's proofs have
/// lately taken, plus this. Running again without it costs a round trip, so slack is cheaper.
pub const PROOF_SLACK: Duration = ms(4);
/// However slow a sender is, no entity waits longer for it than this, from the announcement.
pub const LONGEST_PROOF_WAIT: Duration = ms(60);
/// How long a sender's announcements are ignored after too many of its proofs were late.
pub const GUESSING_PAUSE: Duration = ms(500);
/// Batches are offered again after this long with no sign that they were taken. It must be well over
/// [`ACCEPT_WITHIN`] plus a round trip. A new leader or a gap in the stream does not wait for it.
pub const OFFER_AGAIN: Backoff = Backoff::new(ms(200), ms(1000));
/// Receipts are cumulative, so only one in this time is logged. Until then the batches stay rows.
pub const ACKNOWLEDGE_EVERY: Duration = ms(50);
/// A batch whose sends have not all committed is acknowledged only this long after it was taken,
/// as each of those then needs a row of its own.
pub const ACKNOWLEDGE_UNFINISHED_AFTER: Duration = ms(100);
/// How often the receivers of outstanding sends are asked about them, in case a report was lost.
pub const INQUIRE_EVERY: Duration = ms(1000);
/// A parked send waits for a new build or another state of its entity, which may take days.
pub const RETRY_PARKED: Backoff = Backoff::new(ms(250), ms(60_000));
/// A new leader tries the parked sends this far apart, as they take the room of all other sends.
pub const INHERITED_RETRIES_APART: Duration = Duration::from_micros(250);
/// A census keeps its place for this long after a question. Its client waits for the log between two.
pub const CENSUS_IN_USE_FOR: Duration = ms(5000);
/// A send that has waited this long is listed for an operator, whatever it waits for.
pub const LIST_SEND_AFTER: Duration = ms(5000);

/// How often the replies that wait for sends are checked against the next two limits.
pub const SWEEP_REPLIES_EVERY: Duration = ms(100);
/// For this long, a reply that waits for its sends counts as work in hand, so that a slow receiver
/// slows its senders. A longer wait means a blocked entity, which must not take others' room.
pub const WAITING_REPLY_COUNTS_FOR: Duration = ms(1000);
/// After this long, a caller that waits for its sends is forgotten. If it still waits, it asks again.
pub const FORGET_REPLY_AFTER: Duration = ms(5000);

/// How often a splitting shard's leader looks whether the next step is due.
pub const SPLIT_STEP: Duration = ms(2);
/// A replica of a split's child that has not reported for this long is not made a voter.
pub const CHILD_REPORT_LASTS: Duration = ms(1000);
/// Once two replicas have saved a fork, the third is given this long. Without the fork, it would have
/// to copy a whole store.
pub const AWAIT_THIRD_FORK: Duration = ms(1500);
/// A parent forks again if fewer than two of its child's replicas have had its fork for this long.
pub const FORK_AGAIN: Backoff = Backoff::new(ms(2000), ms(16_000));
/// The charter is sent this often, until the child is seen to have started.
pub const CHARTER_AGAIN: Duration = ms(100);
/// How often a child that has lost commits asks its parent for a salvage.
pub const ASK_FOR_SALVAGE_EVERY: Duration = ms(1000);
/// A shard that asked to be split would otherwise ask again as soon as an operator had said no.
pub const REST_AFTER_CANCELLED_SPLIT: Duration = ms(3_600_000);
/// Clients reach a new shard only once the directory has heard that it has adopted its slots.
pub const FINISH_SPLIT_AGAIN: Backoff = Backoff::new(ms(20), ms(200));

/// How often a leader looks for dated keys that are due to go. Their dates are whole seconds.
pub const EXPIRE_KEYS_EVERY: Duration = Duration::from_secs(1);

/// A request for a loan, or a recall, is sent again after this long without effect.
pub const SIGNAL_AGAIN: Backoff = Backoff::new(ms(50), ms(400));
/// How often a leader looks for those, and for loans that have been kept too long.
pub const SWEEP_LOANS_EVERY: Duration = ms(20);
/// How long an invocation may keep a recalled entity while it waits for others, beyond the time
/// that loans have lately taken. It doubles whenever it runs out.
pub const KEEP_RECALLED_FOR: Backoff = Backoff::new(ms(50), ms(6400));
/// One that has all its entities is in its host's line, and would only have to start again.
pub const KEEP_RECALLED_IN_LINE_FOR: Duration = ms(2000);
/// A read of several entities is refused after this long. Its caller may well have gone by then.
pub const GIVE_UP_READ_AFTER: Duration = ms(5000);
/// A delegated invocation's host is asked about it after this long, in case it has lost it.
pub const INQUIRE_OF_HOST: Backoff = Backoff::new(ms(1000), ms(64_000));
/// Only a forced recovery loses a probe of a loan, and each repeat waits in a stream while its host is down.
pub const PROBE_AGAIN: Backoff = Backoff::new(ms(1000), ms(8000));
/// A loan that is still wanted back after this long is asked for through the log, as its host may
/// have lost the commit that took it.
pub const REMIND_AFTER: Duration = ms(1000);
/// An entity's demand is its count of atomic calls, halved in this time.
pub const DEMAND_HALF_LIFE: Duration = ms(100);
/// How long invocations are delegated to an entity that has said that it is busy.
pub const INVITATION_LASTS: Duration = ms(2000);
/// New calls are put off while the lookup of earlier ones' keys has taken this long. Calls that waited
/// much longer would be sent again, and each repeat costs more reads.
pub const KEYS_BEHIND: Duration = Duration::from_millis(100);

/// How often a leader looks at what waits for shared data to spread. Each look costs a row or two.
pub const REVIEW_SHARED_EVERY: Duration = Duration::from_millis(5);
/// A shard that is unsure of its slots does not answer a comparison, and is soon sure if both were restored.
pub const COMPARE_SHARED_AGAIN: Backoff =
    Backoff { first: Duration::from_millis(100), longest: Duration::from_secs(1) };
