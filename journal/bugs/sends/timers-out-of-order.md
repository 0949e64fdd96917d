# Sends with one delay ran out of order

**Found by** a model that tested release 0.3.

**How it showed.** One handler made 300 sends to one entity, each after 200 ms. They ran as 129, 257, 130, 258 and so on.

**Cause.** Timers fire in the order of their keys. After the time, a key has the log index and a count as varints, which do not sort.

**Fix.** From protocol 6 on, the two numbers are rearranged so that their varints sort.

| Option | Why not |
| --- | --- |
| Sort each batch before it fires | The order is still wrong across the edge of a batch of 256. |
| Read and sort all that are due together | A million timers for one midnight would stop the lane. |
| A new kind of row with a key of fixed width | Lists, splits, backups and the item that fires timers would each need both kinds for good. |

**Timers that an earlier release set** keep their keys. The leader sorts each batch, and never ends one inside a group that is due together. If one group fills a batch, it first reads all that group's keys, a batch in each pass so
that the lane goes on, and sorts the older ones. That reads a large group twice, and holds 24 bytes for each of its older timers. `twinrun timers` still lists them in the order of their keys.

**Cost.** A timer's key takes 15 bytes after its time, where it took from 2.

**Tests.** `timers_that_are_due_together_are_listed_in_the_order_in_which_they_were_set` and `timers_that_an_earlier_release_set_fire_in_the_order_in_which_they_were_set` in `crates/shard/src/sends/timers.rs`.
