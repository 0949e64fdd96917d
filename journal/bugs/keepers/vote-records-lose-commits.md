# Vote records give a reverted or replaced keeper its vote back

**Found by** an independent tester (a model), by reading. [The design](../../design/vote-records.md) had named the cases.

**How it showed.** With `--vote-records`, the simulator lost a confirmed deposit in three ways:

- A stopped keeper's machine was reverted with its memory, and its hypervisor moved the monotonic clock forward again.
- The same happened to a record of an earlier process, and the peer had not heard the later one.
- Two keepers that `recover` had replaced started again within five minutes, and elected each other.

**Cause.** A record showed that a disk was as its machine's last process had left it. It could not show that the machine itself was current.

**Fix.** The option is gone, with all its code. Each start draws a new incarnation. A keeper that is given the flag or the variable exits, and says why.
Records lay on a tmpfs and never in the data directory, so that needs no change. [Leases](../../design/vote-leases.md) had been tried as a way to make them safe, and lost commits too.

**Cost.** Clusters that had the option now have the default's stops. A keeper that restarts within 1.5 s of another's death waits for that one, and two that restart together wait for the third.
The benchmark's `keeper-pairs` scenario and `chaos --vote-records` went with it.

**Tests.** `a_stopped_keeper_that_is_reverted_has_no_vote` and `replaced_keepers_that_restart_by_themselves_serve_nothing` in the simulator are the first and third ways. The second cannot be set up any more, as a restarted keeper commits nothing while the third is cut off.
