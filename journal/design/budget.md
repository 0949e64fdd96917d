# One budget for a shard's work

**The problem.** A leader had seven rooms, each with a rule of its own, and the queues owned most of them. None knew callers, so one caller's flood got everybody refused.
All sends of a class waited in one line, so a batch held up every timer. Nothing bounded the sends to a stuck account, or the bytes on a link.

## The rule

Work may start while what its owners hold adds up to less than what is free.

| Option | Verdict |
| --- | --- |
| Weighted fair queueing of all work | It orders work and bounds none, so it would need limits besides. Not built. |
| Compare each owner with what is free, one by one | A hot entity then uses up its handler's share at the same moment as its own, and shuts out that handler's other entities. Not built. |
| **Add the owners up** | Whoever differs from a flood in one owner lacks one of its terms, and so has room. |
| Let slow work share a second pool by the same rule | Work becomes slow without asking. Two hung handlers would overdraw that pool, and any handler with one slow call would be refused. So each account has its own limit there. |
| Permits that release themselves when dropped | They need `Rc`, or atomic counts on the hot path. Three places close a call, so they release by hand. |

With the rooms gone, the simulator's other 248 cases passed unchanged, and the one in which a batch holds up a timer stopped failing.

## A burst and an overload

One limit did two jobs. It had to be large to take a failover's burst, and small to keep queues short, so it was cut only after 400 ms of lateness. By then an overload was all inside the cluster.
Its ceiling of 16,384 is 300 ms at only 55,000 calls a second. Now calls beyond the limit wait at the leader, so the limit is cut in the first late window, and refusals go by the time waited.
Waiting calls are open. A separate list would have refused the repeat that a client sends after 500 ms, of a call that was about to run.

`twinrun bench --scenario overload --rate 8000 --shards 3 --workers 3 --copies 2 --accounts 20000 --seed 1` ran alternately, on four cores of a host with a load average over 100, with its data in memory.
The new build also had other changes, such as the beat.

| Build | Committed at three times the peak | Peak | Errors other than 429 | p99 of a 429, ms | The generator sent late by, ms | Longest wait, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `3219974c` | 21,933; 19,780; 22,446 | 24,531; 19,158; 22,591 | 8,175; 0; 0 | 1,098; 741; 524 | 995; 680; 477 | 1,812; 1,492; 1,144 |
| New | 22,438; 25,568; 23,515 | 20,832; 25,772; 19,371 | 0; 0; 0 | 934; 700; 500 | 909; 655; 449 | 2,377; 1,588; 2,076 |

The peaks vary with the host by more than the builds differ, so this shows no collapse and little else. The generator was starved, so the 100 ms for a 429 is not shown.
The calls that get in line as an overload begins wait longer than before.

## A burst on a slow link

Each of three keepers could send 20 Mbit/s, through a `tbf` queue of 50 ms. On 12 shards, 120 calls each made 1,000 sends of about 400 bytes, beside 10 deposits a second. Each row is one run of about 100 s, and adds to the one before.

| Design | New leaders | Deposits that failed, of about 1,040 | Bursts unfinished |
| --- | --- | --- | --- |
| `3219974c` | 213 | 613 | 76 |
| Fair queueing of whole frames, and a ping before a window is repeated | 140, and 140 again | 285, 432 | 71, 69 |
| Fragments of 16 KiB | 166 | 133 | 82 |
| Pulses, and a channel for appends apart from votes | 87 | 57 | 69 |

We took the offers for the bulk, and that was wrong: the log was as large. A follower that waits seconds for one append hears nothing of that shard, and 142 leaders lost their quorum.
With pulses at most three did. Most of the elections that remain are begun by followers. One cause is that a keeper counts as dead after 80 ms without a byte, and TCP takes longer than that to recover from the queue's drops.
With a queue of 2 s in place of drops, there were 79 new leaders in 43 s. With 800 ms of patience there were 34 in 105 s, most of them after a leader stepped down: that build also keeps a slow leader out of the lead, and here every leader was slow.
So much patience would slow every failover. Patience that grows with the socket's round trip was not tried.
