# A rerun's long timer on another shard paid twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A lost commit had sent to another shard, which set a timer to pay in 40 s. After `recover`, the send was made again, and both timers paid.

**Cause.** A delay longer than the lost time ended a rerun's mark, as the first run's timer could not have fired. But only the recovered shard has lost that timer. On any other, it fires later.

**Fix.** A recovery's mark lasts for ever once a send has brought it to another shard. A restore's mark is used up as before, as a restore takes all shards back.

| Option | Why not |
| --- | --- |
| Let no mark end | Every standing order that was due at a recovery would stop paying. |
| Let the mark end again when the work returns to its own shard | The first run's work can return there too, with no mark. |
| Park the send at the other shard | The books would wait for an operator, although most sends lead to no effect. |

**Test.** `no_delay_ends_the_doubt_on_a_shard_that_may_have_the_first_runs_timer`.

**Cost.** A standing order that a rerun starts or renews by way of another shard has all its effects listed as unknown until a new call sets it, even if it had no first run.
The mark is one byte longer. Each send that a shard takes has the first byte of its cause compared, which was not measured.
