# A repeated `shard split` splits again

**Found by** a model that tested the operator's tools on real processes.

**How it shows.** `shard split 0 --wait 2` exits 75 while a keeper is down, which means that a command may be run again. If the split has ended by then, the repeat halves the shard once more. Nothing is lost, but shards never merge.

**Cause.** The command names only the shard, and takes the middle of the range that it has now.

**Why it is open.** A repeat cannot be told from a second order unless the command names the slot, which would be a new option. No cure was built, and it has no test.

**Closed in 0.5.** The command must name the slot, and the directory takes a repeat for done. The test is `a_split_must_name_its_slot_and_a_repeat_does_nothing`.
