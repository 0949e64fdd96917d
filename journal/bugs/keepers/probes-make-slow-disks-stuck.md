# The probes alone made a slow disk count as stuck

A model that tested [the probe of an idle disk](idle-keeper-hides-hung-disk.md) found it on real processes. In an idle cluster whose syncs took 1.8 s, all three keepers failed `/healthz` in 102 of 119 looks.

**Cause.** Each lane probes for itself. The log's writer began a sync on the first probe, so the others waited for two syncs, and 3.6 s counts as stuck. The simulator syncs each lane by itself, and so missed it.

**Fix.** A ticket for no writes that is next in the queue when a sync ends is settled by that sync. It overtakes no other job, so tickets keep their order.

**Rejected.** Giving a probe twice as long, which would hide a real hang for 3 s more.

**Left over.** A real write can still wait for a probe's sync and then its own, as it can behind another lane's write. With syncs of over 1.5 s, the keeper can then count as stuck until that write is durable.
`one_write_to_an_idle_disk_that_is_only_slow_leaves_its_keeper_ready` shows it in the simulator, and is expected to fail.

**Cost.** None is known.

**Test.** `a_ticket_for_no_writes_shares_a_running_sync_but_overtakes_no_write` in `crates/storage/src/tests/log.rs`.

**Closed.** A wait now counts from the end of the sync before it, and that test passes.
