# Copies of disks that do start confirm writes, and credit production

**Partly fixed.**

**Found by** an independent tester (a model), by reading. [A home for each disk](../../design/home-of-a-disk.md) had replaced release 0.4's checks, and their tests were deleted with them.

**Cause.** The gate at a keeper's start is the only guard. A copy passes it if its volume has no serial number, if it has no `home` file, or if an operator calls it moved.
It then has production's timeline, credentials and disk IDs, so its proofs hold there.

**How it shows.** The deleted scripts were brought back, and these failed:

| What happens | Tests | In release 0.4 |
| --- | --- | --- |
| Production commits the credit of a rehearsal's transfer, with no debit | Three in `testing/sim/tests/cases/running_rehearsals.rs` | Two passed |
| A keeper that starts takes a rehearsal's view | Two in the same file | One passed |
| A sound keeper follows or elects a rehearsal's keeper that still runs | Five in `crates/replication/tests/model/rehearsals.rs` | All passed |
| Two disks of one rehearsal pass their log to the third keeper | One in the same file | Its forerunner failed |
| Copies confirm a deposit, and the originals later serve without it, also after `disk moved` | Two in `testing/sim/tests/cases/copied_disks.rs` | New |

`a_rehearsals_keeper_that_reaches_only_the_directorys_leader_credits_nobody` is back too, and still passes.
The test of a rehearsal's change to the view and the client's three are not back, as the fields that they used are gone. Nor are the two on real processes.

**Fix.**

| Rule | Cost | Test |
| --- | --- | --- |
| A missing `home` is away, if release 0.5 or later has run on the directory | A keeper that was killed before it could record its first home waits for its peers | `no_keeper_starts_if_each_has_lost_the_record_of_its_home` |
| With no serial number and no `--machine-id-file`, a home lasts only until the machine reboots. Loopback addresses are exempt | Such keepers need `disk moved` after a power cut, or after a reboot while a peer is down | `a_volume_that_nothing_tells_from_its_copy_is_at_home_only_until_a_reboot`. No test reboots a machine |
| After `disk moved`, the workers [fence](replaced-keepers-confirm-writes.md) the originals | To go back to the originals takes `recover` | `the_originals_of_disks_that_an_operator_calls_moved_answer_nobody` |
| Keepers again [check the run](running-rehearsal-credits-production.md) of sends, views and changes to the view. One that holds the directory no longer makes do with one peer's word | 8 bytes in each message of a stream. After the directory's keepers have restarted together, sends wait until both ends have heard from it | Four in `running_rehearsals.rs` |

**Tried, and not kept.**

- A rehearsal's keeper that hears production first takes production's run, and its sends then pass. We had it hold back each batch that a keeper of another run had vouched for. That cured the case.
  But a lane's word of its peers can be stale, and sends then stopped in `a_keeper_that_slept_through_a_restart_exchanges_sends_round_a_broken_link`. The run would have to travel with each verdict.
- We let no keeper make do with one peer's word. One on an empty disk then never got a view, and `both_voters_restart_while_one_copies_the_shard_to_an_empty_disk` stopped for good.

**What remains.** These have tests that are expected to fail:

- Perfect copies confirm writes, and the originals later serve without them. They are now only those of release 0.4, clones that keep their serial number, and those that share a `--machine-id-file`. To the originals that is a plain restart.
  We had the workers fence every unanimous election, and then only each cold start. Both cured the script, and neither is kept.
  A rollback of all disks then stops the cluster, which breaks [the archive's procedure for one](../../../docs/operations/archive.md#when-disks-forget): three tests of `backup/forgotten.rs` never served again.
  Two scripts of `rehearsals.rs` failed too, as they rewind disks past an election that the workers have seen.
  That procedure could begin with `recover`, so we fenced each cold start again and ran all the simulator's scripts. It has a worse fault: copies that merely start within reach of the workers stop production, with no command and no call.
  `copies_that_pass_for_their_originals_and_only_start_do_not_stop_them` shows that. Every cluster that has had a full restart would also carry a fence for each shard in each ping.
  To fence only once the copies run a handler would not help, by reading, as their timers run by themselves. A fence that a running production can overrule was not built. Both sides would keep overruling each other, and a worker that was down meanwhile would stop production at its next full restart.
  No rule reaches copies that have workers of their own. Each side then sees a plain restart, bit for bit, and must serve.
- [Two keepers or disks of one rehearsal](running-rehearsal-is-followed-again.md) in one shard.

One keeper alone is no longer followed, and [its sends are held](restarted-rehearsal-keeper-credits-production.md). The check by which a keeper's HTTP port shunned a rehearsal's keeper is not back, and has no test.
