# `recover` gave up a split's whole child, although only two disks were lost

**Found by** the simulator, whose failures were then called refusals by design, and by an independent tester (a model) on real processes.

**How it showed.** A keeper died between a child's start and its handover, and was drained. When the other two disks were lost, `recover` said that the child's best log ends before its split, and advised a restore.
The accounts were from long before the split. Seeds 920032038 and 930018842 of `--lost-commits` ended so, and a scripted test skipped such runs.

**Cause.** The parent shed the moved rows once the child had had three voters. A voter can lack the adoption, or even the store. So old rows were on only two disks that a recovery could use.
The plan had a second case of giving up too early: it refused a child whose parent had yet to be filled itself.

**Fix.** The parent's leader asks each of the child's three keepers, and logs the shedding only when all have a store and a synced log with the adoption. The plan follows a chain of splits up to the shard that has the rows.

| Option | Result |
| --- | --- |
| Fill the child from any replica of the parent that has not shed | Not built. Often there is none, and it would take rows that no second replica vouches for. |
| Let a child take its slots with the rows that it has | Not built. It may have no store. |
| Shed only once three disks have the adoption | Chosen. |

**Cost.** While one of a child's keepers is down or behind, the parent keeps the moved rows in memory and on disk, and does not split for its size. There are two new messages, and no stored format changes.
A split that release 0.5 has shed is safe once its third replica has caught up.

**Tests.** In `testing/sim/tests/cases/salvages.rs`: `a_parent_keeps_the_rows_until_all_three_disks_of_its_child_have_them`, `a_child_and_its_own_child_are_both_filled_from_the_rows_of_the_first_parent`,
and two older tests that have lost their exceptions. The test of the refusal now takes the child from all three disks.
