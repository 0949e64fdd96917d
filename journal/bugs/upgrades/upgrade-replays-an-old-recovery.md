# An upgrade takes a finished recovery for a new one

**Open,** with no test yet.

**Found by** an independent tester (a model), on real processes.

**How it shows.** A cluster ran `recover` under 0.2, 0.3 or 0.4, and is upgraded later. Its 12 open payouts all become `unknown`, and its shards wait for `recover` again.

**Cause.** `note_recoveries` compares the lineage's recoveries with a count that only 0.5 began to store.

**Tried.** A forced election's entry carried version 8 and left a row, and a shard with neither that row nor a count had no new recovery. The tester's script and the simulator passed.
It was not merged, as the tests of migrations had not run. It also takes a recovery for finished if 0.5 forced it just before the stop.
