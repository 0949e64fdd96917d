# Copies of a shard that never ended

**Found by** a model that tested release 0.3 on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A move to a keeper whose disk filled was never called off. | Only silence counted as failure. | A new keeper that has been unfit for 5 s has failed too. | `a_move_to_a_keeper_whose_disk_fills_goes_to_another` |
| Its leader kept its whole log meanwhile. | Saying that it copied counted as progress. | A follower says when it is stuck, and is then kept 32 MiB at most. | `only_so_much_log_is_kept_for_a_copy_that_is_stuck` |
| Nine shards never finished at 100 Mbit/s. | Each sent 8 chunks ahead on one link. After 200 ms in that queue all were sent again, and after 1 s the copy began anew. | The window narrows when chunks queue, and a repeat sends one. The receiver waits longer once a chunk has proved to be late and not lost. | `many_shards_are_copied_at_once_over_a_slow_link` |

**Rejected.** Dropping the log after 10 s of a full disk: a short outage then costs a second snapshot, which an existing test forbids. Doubling the wait at every timeout: a dead source would then hold up each round of sources for longer.

**Cost.** A copy needs a few round trips to reach its full window. On a link that has proved slow, a dead source is noticed after up to 25 s instead of 1.
