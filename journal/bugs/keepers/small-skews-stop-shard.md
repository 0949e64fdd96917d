# Two small clock errors stopped a shard

**Found by** a model that tested the system on real processes.

**How it showed.** A cluster had 2 workers and 2 copies. A leader's clock was 3 s fast, and one worker's was 3 s slow. The shard served nothing, and its leader stayed, although either other keeper could use both workers.

**Cause.** The leader left that worker out. One skewed machine is too few to show that the keeper's own clock is wrong, and the worker still counted as reached, since it answered.

**Fix.** A skewed worker does not count towards the crew that a leader must reach. The leader then hands over, but only to a keeper that does reach a crew.

**Cost.** If a worker's clock is wrong for every keeper and no crew is left, all of them count as unfit to lead, as when that worker is dead. An election then starts a little later.

**Test.** `a_keeper_is_cut_off_while_the_workers_whose_clocks_are_near_its_own_are_no_crew` in `crates/scheduler/src/tests/stalls.rs`.
