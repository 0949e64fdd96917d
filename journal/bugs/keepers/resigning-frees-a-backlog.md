# A leader that resigned freed its whole backlog of effects in one step

The model that made a new leader read its effects in portions saw this in the code. It was not shown on real processes, and the pause was not measured.

**Cause.** A leader keeps a copy of each waiting effect's row, and all were freed when it was dropped. Its lane did nothing else meanwhile.

**Fix.** The replica keeps what the leader leaves, and frees 4,096 effects in each pass.

**Cost.** The memory is held for those passes. A replica that is deleted meanwhile still frees the rest at once.

**Test.** `a_leader_that_resigns_frees_its_backlog_a_few_at_a_time` in `crates/keeper/src/leader/effects/tests.rs`. It checks the portions, and not the replica's use of them.
