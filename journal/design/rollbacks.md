# A rollback that strands nothing

## The problem

After one payment under a new schema, `build rollback` succeeded. The old build rightly refused to read the fee account, and every later fee was parked. Rollbacks were not checked at all, and nor were the
other ways in which the active build gains entities: a trial that ends, shrinks or is replaced. The sample that checked activations gave no count, and nothing kept a commit from coming just after it.

## Counting

| Option | For | Against |
| --- | --- | --- |
| A row in each shard that counts entities by type and schema | The answer is instant | Old releases' data has no such row, so it needs a scan anyway. A split must divide it, and a trial's share cannot be told apart |
| The same counts in the store's memory | No new format | A parse on every write. Both halves of a split count the parent's rows until they shed them |
| **A scan when it is asked for** | No cost on a commit, and no state to keep right through splits, restores and upgrades | Its time grows with the entities |

Only the scan was built. States are all in memory, and a page of the map that splits moves rows only to a new last page, so a scan in pages misses none. A change of leader starts that shard again.

With 2,000,000 accounts, on a dev build and four shared cores, three runs each: the refusal for one entity of schema 2 took 0.31 to 0.34 s. A rollback that passed, with two counts and the sample, took 1.5 to 1.7 s.
An activation, with one count and the sample, took 1.2 to 1.6 s. It was not run at 40 million, where that would be about 6 s for a count and 30 s in all.

## The race

The directory makes the change, and shards commit in logs of their own, so no single entry can do both. And a withdrawn build goes on writing: it has runs at its crews, it gets the turn of each prelude that it has recorded,
and it resumes what it has suspended. With the fence's second half taken out, a call with a 2 s prelude stores schema 2 after the rollback has succeeded, and its test fails.

| Option | Why not |
| --- | --- |
| Change first, count afterwards, and undo | A command that is killed leaves entities stranded, and the audit log shows changes that nobody wanted |
| A ceiling on the schema of each type | A suspension has no schema. Its invocation pays, and could then never commit |
| A fence in the directory's policies | It needs a new part in two stored encodings, and would still need to lapse |
| A fence in leaders' memory | A failover or a split forgets it |
| **A fence on whole builds, logged in each shard** | Chosen |

The command counts once with no fence, so the usual refusal disturbs nothing. It fences only a build that has a later schema and has not yet used it. It then waits for that build's suspended invocations, which the fence
lets through, and reads each lent entity, since an atomic call's part reaches its row only as the loan returns. It counts again, and makes the change. Afterwards the fence stops that build wherever it is not the chosen one.
A payment's commit pays for a look at a list that is usually empty, once for each run.

I first fenced every build whose workers did not answer, as its schemas are unknown. Reading the upgrade steps showed that this would refuse their last one: the old build is gone, and what it has suspended waits for that very activation.
So a silent build is fenced only in a rollback, or if it is the newer of the two.

A fenced send was at first parked, like any that is put off. A test that numbered one entity's sends then saw them run out of order at rollbacks that succeeded, such as 88 before 74, since later sends pass a parked one.
After a killed command, their growing pauses also kept sends waiting for 39 s where calls waited for 31. A fenced send now keeps its place in memory, as one that waits for a retry does, and runs when no fence awaits its change.

## What is left

- A field that is added with no new `SCHEMA` is found only by the sample. So are pending inputs and effects, and the sample is not fenced.
- A worker that restarts with another build counts, but may put up no fence.
- If the command exits 75 because a shard missed the change, its repeat checks nothing. That shard can run the withdrawn build if it returns after the fence has lapsed and before it hears of the change.

[Fields that an old build carries along](carried-fields.md) came later.
