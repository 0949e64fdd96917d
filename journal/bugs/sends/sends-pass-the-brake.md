# Sends and timers that multiplied passed the brake

Models that tested release 0.3 found it, with no fault. Every replica gained up to 216 MB a second.

**Cause.** The brake saw only the receiver's queue, and only undelayed sends. The backlog gathered behind the streams' windows, or as overdue timers.

**Fix.** Both count as backlog, and timers count as made. Overdue timers cannot be counted without listing them, so the number that have fired since they were last on time stands in. With that alone, one run on a busy host was not braked in 30 s. A change of leader loses the count, so timers that are 5 s late now count as a large backlog at once. Large sends count once for each 2 KiB.

Adding long timers and other sends together was rejected. A periodic timer that sets itself again and makes one send would look like doubling, and once slowed it would never catch up.

**What is left.** A handler that calls itself both at once and after a second or more, once each, multiplies unseen.

**Cost.** A batch of over 32,768 overdue timers that each set two more is slowed, as such a batch of sends was already.

**Tests.** `timers_that_double_are_slowed` and `sends_that_double_are_slowed_though_they_gather_at_their_sender` in `testing/sim/tests/cases/rooms.rs`.

**After the fix,** braked sends of 2 KB on 9 shards still ran 10,000 a second on one host, and three keepers gained 90 MB a second together. One at a time is a slow pace only where a round trip is slow.

**The weight was too low.** A send of under 4 KiB counted as an empty one. On 9 shards, three keepers gained 13.6 KB for each further waiting send of 2 KB, and 2.8 KB for each empty one.
They held 3.2 GB with 14,000 waiting in each shard, and the brake had yet to act. So in 0.5 a send counts once for each 512 bytes, with no rounding. A batch of large sends that makes more than it ends is slowed that much sooner.

**Open.** No further fix was tried. A brake that stops a shard's background sends outright would also stop its timers and refunds, and a large tree of sends that does end. Stopping only the handler at fault needs
its offspring counted by handler, which replicas do not report. Release 0.6 [does that](multiplying-sends-fill-the-memory.md).
