# A salvage took a step twice, and its keeper blamed itself

**Found by** the simulator: seed 14002125 at `15e8a13b`.

**How it showed.** After a recovery, all replicas logged that an item was void, "a step of a salvage out of turn". The leader made way, and nothing was lost.

**Cause.** A split chooses each step by the rows, and took every logged entry to be applied. Since states can be cold, an entry that lists them waits for the disk. The leader logged the salvage's end behind it, saw the salvage still under way, and began its list again.

**Fix.** After a step, the splitter takes no other until it has seen the whole log applied. That covers every step of a split.

**Test.** `a_salvage_takes_no_step_twice_while_its_entries_wait_for_the_disk`, whose second seed failed before.
