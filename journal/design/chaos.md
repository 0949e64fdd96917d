# Chaos: the independent check

Written by a model that had written none of the product. Every run shared a 32-core host with builds
and other clusters, at a load average of 70 to 160. That spoils timings, and turned out to be a fault
worth having.

## What is promised, and what judges it

| Promise | Source | Judged by |
| --- | --- | --- |
| The seven promises | `docs/guarantees.md` | `twinrun-check` on the record |
| An ID has one outcome; 422 for another request; a recall starts nothing | `docs/guide/http.md` | repeats, duplicates, recalls and reused keys in the traffic |
| 429 started nothing | `docs/guide/http.md` | callers that give up, and the books |
| 200 means that the credits are in | `docs/guide/http.md` | `Balances` |
| No single worker decides what a service said | `docs/guide/services.md` | the mock's ruling is worked out again for each `authorize` |
| Settling as not performed waits for a fence | `docs/guide/services.md` | the bank's log, read again at the end |
| A failover alone leaves no effect unknown | the design | runs in which no worker is killed |
| Delay is never taken for corruption | `docs/operations/failures.md` | no quarantine of a sound machine |
| A bad disk needs no operator, and stops no keeper | `docs/internals/storage.md` | no exit, and recovery within 300 s |
| Each route, status, field and fault kind | `docs/guide/http.md` | about 270 scripted `curl` checks, not kept: `tests/api` covers the same ground |

The chaos test is a module of `bench`, which already had the threads, the HTTP client and the bank's
log. It does not use `bench`'s audit, which sums balances and cannot see a stale read. A general
linearizability search was not needed: each reply carries its version, so sorting gives the only
possible order.

## What it found

No run showed a wrong commit, reply or payout, or lost anything acknowledged.

### Leaders that keep falling

The first 30-minute run at 3 copies (53ae48d) stopped after 17 minutes: for 300 s there had been no
moment with all keepers answering and all shards led. The run at 2 copies beside it had such a spell
of 291 s, and so ended 9,826 invocations a second of the 10,500 offered. Both had 300,000 calls open.
Leaders were changing every second or two, and each change had the clients send the backlog again.

A leader with a backlog takes long turns. It misses heartbeats, and since it learns of a finished
sync only at its next turn, its disk seems slow beside its idle followers', so it hands over.

Pausing two keepers for 29 s at 10,500 a second reproduces it. Three builds ran side by side, once:

| Build | Leaders that took office | Calls open 43 s after the pause |
| --- | --- | --- |
| 50dba29, where a disk is already slow only beside its peers (2b586bf) | 134 | 143,190 |
| Each fall doubles the election timeout and the shortest tenure (a453493, chosen) | 44 | 131 |
| That, and 1,024 messages from a link each turn in place of 8,192 | 37 | 175 |

Shorter turns drained about 10 s sooner. We kept 8,192, which was chosen so that an overload is
refused quickly, and had no quiet machine on which to weigh the two. The price of the doubling is a
slower failover from a silent leader, from the fourth change in quick succession on.

With the doubling, both runs passed on their old seeds and flags (`docs/internals/chaos.md`), though the nemesis
had gained an episode meanwhile. A try on 50dba29 was stopped after 7 minutes, in the same storm.

Wrong turns. I first thought that turns had no bound. I then counted only elections as falls, and
hand-overs carried the storm on alone (139 leaders). And one comparison was worthless, as all three
clusters and a build shared one scheduling group, and none had the CPU for its load.

The cause is eased and not removed: a sync is still timed by the lane and not by the log's writer.

### A corrupt leader that kept its seat

With `forget_id` on a leader, a repeat took 9.4 s. The leader was outvoted, rebuilt its store in
10 ms, and campaigned at once as the preferred seat. Its peers waited longer, as earlier faults had
left them penalties too. It won until those ran out, up to term 58. A lane that was caught in the
last second now campaigns after all others (3c39a8e), and a simulator case failed before that.

### Smaller things

- The body `[5]` was a deposit of 5, because serde fills a struct from an array. It is now a 400.
- `flip_call` never fired on `deposit` and `withdraw`.
- Settling an orphan as performed while its repair cannot commit frees the account, and a withdrawal
  then ran first. That is as designed, and is now stated among the limits.

## Errors in the checks themselves

- Two of five planted bugs got through at first (50dba29). Without the restart rule, a lost disk does
  harm only while another replica lags, and the nemesis always waited for all to catch up. Without a
  worker's last check of an effect, no damaged payout was logged by the bank, and all that showed was
  6 payouts in doubt for no reason.
- One run reported two invocations without an outcome. The recorder had noted an unanswered recall as
  "unavailable", which beside a request refused with 429 reads as one that may have run. That is from
  reading the code, as the record was not kept. Such recalls are now left out, like unanswered reads
  (ccf3f6d), and the same seed passed.
- `twinrun-check` never judged a decline's reason or the ruling of `risk`; chaos does both. It also
  let every paid payout widen its account's bounds for good, which is fixed.
- The simulator's audit had lost its deadline when it began to repeat invocations in rounds.

## After the last fixes

On 746e214, the `curl` checks passed, and so did two runs of 5 minutes: every fault at 5,000 a second
and 3 copies (seed 51: 106 process faults, 56,362 corruptions), and all but overload at 1,500 a second,
2 copies and 5 keepers (seed 52: 135 and 16,102).

## Not covered

Kills lose no unsynced write. Pauses last at most 4 s, so a sender paused past an effect's timeout is
left to the simulator and to the `curl` checks. Effects are settled only after the faults have
stopped. All nodes share one host, and one clock for the record.
