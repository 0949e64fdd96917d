# Load on states of 1 MiB moves leaders (open)

A model that tested release 0.3 made 2,000 deposits, 200 at a time, on 200 accounts of 1,000,000 bytes, with no fault.

With [large outcomes paced](bug-large-outcomes-stop-a-shard.md), it still shows. On a shared host the deposits took 6.6 s, all got 200, and 14 terms changed, each by a hand-over.
At a load average of about 100 they took 25 s, with 8 answers of 503 and 42 changes.

By reading, `replicator/handover.rs` takes a leader that writes much for one with a slow disk or a stalling process. Which of the two sets it off was not measured.
No fix was tried, for lack of time. There is no test, as the simulator's handlers and hashing take no time.
