# The fence of a forgotten shard stops the next shard with its number

**Fixed.** It came with [fences](replaced-keepers-confirm-writes.md), and was in no release.

**Found by** an independent tester (a model), on real processes.

**How it shows.** A shard splits on disks that were called moved, and `recover` then makes the directory forget that split. The next split hands over its slots, and its child's leader steps down for good. Nothing is lost.

**Cause.** A fence named its shard only by number, and the recovered directory gives that number out again. The client's count of each shard's recoveries had the same flaw.

**Fix.** A child's fence names its charter, and a replica takes no fence of another charter. A proof names no charter, so a client forgets the counts of all children when it sees a recovery of the directory.

**Cost.** Such a client relies on the workers' fence alone until its next answer from a recovered child. A dispatch names no charter either, so a worker sends its fences with each dispatch of a new child whose term is below the old child's fence.

**Tests.** The two that begin with `a_forgotten_child` in `testing/sim/tests/cases/replaced_keepers.rs`.
