# A recovery that went back to replaced disks beside an empty one put no effect in doubt

**Found by** reading the code.

**How it showed.** In the simulator: `recover` goes on from one keeper, and lists its open payouts as `unknown`. The operator later goes back to the two replaced disks, beside an empty third, and no worker knows of the first recovery.
The payouts were `pending` again, and the timers that the abandoned run had fired had no mark. Only the pause of every service held them back. Rust clients that had seen the first recovery refused every answer.

**Cause.** The two disks are, bit for bit, those of a power cut that took the third disk. `recover` held [a plain election](replaced-keepers-confirm-writes.md) there, as that loses nothing.

**Fix.** `recover` always forces its election.

**Rejected.** Marking the open work after a plain election. It has the same cost, and would neither refuse the abandoned run's dated keys nor list its half-done calls.
Asking the operator, as a wrong answer would pay twice.

**Cost.** A power cut that also takes one disk still loses no commit, but now costs what any recovery does. Open effects become `unknown`, as do those that the open sends and timers lead to,
and new dated keys get 410 for 16 s. A shard that was in the middle of a split has the sends from and to its moving entities parked until you retry them, and later ones pass those.

**The simulator** demanded a plain election there. It now accepts a forced one, and still strikes nothing from its record: no commit may be lost, no payout made twice, and no loss listed.
Its check of the sends' routes, which any other forced election turns off, stays on for every send but those that such a shard passes on. It accepts an `unknown` effect only if that was issued by the end of the recovery, or never reached a worker.
Its operator runs the search for half-done calls, and retries the sends that a split has parked.

**Tests.** `a_recovery_that_goes_back_beside_an_empty_disk_puts_effects_in_doubt`, `a_client_follows_a_recovery_that_goes_back_beside_an_empty_disk` and `a_forced_election_beside_an_empty_disk_loses_nothing`.
