# Load on states of 1 MiB moves leaders (open)

A model that tested release 0.3 made 2,000 deposits, 200 at a time, on 200 accounts of 1,000,000 bytes, with no fault.

With [large outcomes paced](large-outcomes-stop-a-shard.md), it still shows. On a shared host the deposits took 6.6 s, all got 200, and 14 terms changed, each by a hand-over.
At a load average of about 100 they took 25 s, with 8 answers of 503 and 42 changes.

**Cause.** A build that logged each hand-over's reasons, at a load average of about 90, had 35 changes of term. Of the 30 hand-overs that were read, 22 left a leader whose syncs took 11 to 585 ms while its responsive
followers' took under 20. Two were for stalls, and six gave the lead back. With the data on a tmpfs there were none, and none with states of 1 KiB. The script's states compress to almost nothing in the log, so the
likely cause is the stores' own writes, which hold up their keeper's log. Each keeper does that at other times, so each in turn has a disk that really is slow.

**Not fixed.** Excusing a slow sync while a store is saved would keep a leader on a failing disk for as long, and on a busy keeper some store always is. Allowing for a batch's size would not help, as these batches are small.
A hand-over loses nothing, so the rule stays.

**Test.** `known_issue_load_on_large_states_moves_no_leader` puts that load on real processes. It is expected to fail and may also pass, as that depends on the disk. With states of 1,000 bytes it passed 3 of 3 runs on the same host.
The simulator cannot show it, as its stores do not share a device with its log.

**Narrowed.** One slow sync [now counts only after 1.2 s](../../design/slow-leaders.md). One run of five still moved a leader, and I did not read its logs.

**At a host load of about 160** on 32 cores, two runs on 4 cores had 0 and 2 changes of term. Two that shared those cores with other clusters had 42 and 64, and took three times as long. In the one whose logs I read,
leaders also lost office without handing over, and round trips between keepers took up to 115 ms. Nothing was changed.
