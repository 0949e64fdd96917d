# Copies of disks that do start confirm writes, and credit production

**Open.**

**Found by** an independent tester (a model), by reading. [A home for each disk](../../design/home-of-a-disk.md) had replaced release 0.4's checks, and their tests were deleted with them.

**Cause.** The gate at a keeper's start is the only guard. A copy passes it if its volume has no serial number, if it has no `home` file, or if an operator calls it moved.
It then has production's timeline, credentials and disk IDs, so its proofs hold there.

**How it shows.** The deleted scripts are back, and these are expected to fail:

| What happens | Tests | In release 0.4 |
| --- | --- | --- |
| Production commits the credit of a rehearsal's transfer, with no debit | Three in `testing/sim/tests/cases/running_rehearsals.rs` | Two passed |
| A keeper that starts takes a rehearsal's view | Two in the same file | One passed |
| A sound keeper follows or elects a rehearsal's keeper that still runs | Five in `crates/replication/tests/model/rehearsals.rs` | All passed |
| Two disks of one rehearsal pass their log to the third keeper | One in the same file | Its forerunner failed |
| Copies confirm a deposit, and the originals later serve without it, also after `disk moved` | Two in `testing/sim/tests/cases/copied_disks.rs` | New |

`a_rehearsals_keeper_that_reaches_only_the_directorys_leader_credits_nobody` is back too, and still passes.
The test of a rehearsal's change to the view and the client's three are not back, as the fields that they used are gone. Nor are the two on real processes.

**What to try.** Nothing can stop a perfect copy from answering a caller that reaches it. The rest can be narrowed:

1. Refuse to found a cluster on a volume that cannot be told from its copy, unless `--machine-id-file` is given. `Home::tells_volumes_apart` already knows, and only causes a warning.
2. Take a missing `home` for away in a directory that release 0.5 or later has run on. A keeper must then fail to start if it cannot record its home, which a full disk now only delays.
   The tests and the chaos runs that delete the file to stand for an unnoticed copy would need another way.
3. After `disk moved`, draw new disk IDs for one keeper at a time, once its shards have three voters again. The moved logs would then fence an original. All three originals together would still serve.
4. Bring back [the check of a sender's lineage](running-rehearsal-credits-production.md) on sends and views. It ended three of the first five tests, and caused stops in clusters that never rehearsed.
