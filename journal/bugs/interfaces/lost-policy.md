# A recovery of the directory lost a confirmed pause

A model that tested the fix in [bugs/interfaces/stale-policy.md](stale-policy.md) found it. The bank was paused, and two of the directory's disks were lost while the third was behind. After `recover`
the pause held, as the shards had logged it, but nothing listed it. The next change to any policy ended it, and payouts went out.

## Cause

Policies were one value with one revision, and the higher revision replaced the lower whole. A directory that had lost a change gave its next one a higher revision.

## Fix

- Policies carry the revision of each subject, and every reader merges two copies subject by subject: a shard's row, a leader and a backup. So a later change ends only what it names,
  even in a shard that was away during the recovery.
- A leader whose shard has a change that its view lacks offers it to the directory, until the view shows it. The directory takes it only if it has been through a forced recovery, and
  the leader has its very view. Otherwise a rehearsal's leader could set production's policies.
- A forced recovery refuses every order that was issued before it. An old `resume` could otherwise pass a pause that the directory no longer knew of.
- A pause of `*` covers a service that only the other copy lists. A resumption of `*` does not end that service's own pause.

## Rejected

Both on paper. Having `recover` read the shards fails while one is down, as it often is then. Having each command read all shards first would let one shard that is down block a pause.

## Cost

The view keeps a revision for every policy that has ever been set, about 30 bytes each, where it kept 64 in all. A lost change is ranked against a later one on the same subject by the directory's clock, as before.

## Tests

`a_confirmed_pause_outlives_a_recovery_of_the_directory` in the simulator. `lost_policies_are_reinstated_without_undoing_later_changes` and
`an_order_from_before_a_recovery_cannot_undo_a_pause_that_it_lost` in the directory. The simulator's operator no longer repeats its orders after a loss of commits.

## A reinstated rollback undid a later deployment

A model that reviewed the fix saw that a build which takes over by restarts raises no revision. So a lost rollback, once put back, made a build active that had no workers left. The directory now looks
for a successor after it reinstates, as it does after a removal. Test: `a_reinstated_rollback_does_not_undo_a_later_deployment`.
