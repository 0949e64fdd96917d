# After a lost split, `recover` listed a call that two runs had made whole

**Found by** the simulator, at `19d22550`. Nine of 1,000 seeds of `--lost-split --purses` from 881000000 failed, such as those that end in 408, 639, 771, 821, 835 and 902.

**How it showed.** Every entity of a call had its commit, and `twinrun sends` had two lines that each called it half done. An operator who completed either would move its money twice.

**Cause.** In all six that were traced, the call had run twice. The recovery committed the run of a leader that was cut off, which kept the parts on the parent's own entities.
Its successor's run kept the parts on the child and on other shards. Each line was true of its own run, and said nothing of the other.

**Fix.** A line names what other half-done runs of its caller have kept, and says that the call may be whole already.

**Rejected.** Listing neither run. They read different states: in seed 881000821 one commit to the same entity had version 10 in one run and 17 in the other.
A handler that pays out a balance would have debited one amount and credited another, and the histories hold no states to compare.

Comparing the two runs was considered again, and not built. Each entity has its part from only one run, so no two commits can be compared, and the other run's part went with the lost disks.
The kept parts could prove that they fit only if each named the states that all the call's parts had read, which would enlarge every atomic commit. Without that proof, the lines must stay.

**The checker** took lines in the purses for one run. It now accepts a line for a whole order only if that order's commits have different times, and each line warns and names them all.

**Cost.** An operator still compares the amounts by hand. A line can name 65 more commits. A run that is whole by itself is not named.

**Tests.** `a_call_that_is_made_up_of_two_runs_is_not_listed_as_if_a_part_were_missing` and `each_half_done_run_names_what_another_run_of_its_key_has_kept`.
`known_issue_a_call_that_two_runs_have_made_whole_is_not_listed` is expected to fail.
