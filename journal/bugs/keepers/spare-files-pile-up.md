# Spare files pile up under a steady load

**Found by** the first [run of an hour](../../design/long-runs.md), at 60,000 calls a second, with keys and history that expired after minutes.

A keeper's runs and log were level from minute 4, at about 1.5 GB each. Its disk and its open files still grew until minute 16.

| Minutes | 2 to 4 | 4 to 6 | 8 to 10 | 12 to 14 | 14 to 16 |
| --- | --- | --- | --- | --- | --- |
| Spare files on one keeper, in MB | 249 | 653 | 1,068 | 1,304 | 1,491 |

This is the growth of disks and files that the `steady-state` scenario had shown, and that we had put down to logs and caches which were still filling.

## The cause

Nearly all the old spares were 7.3 to 7.5 MB long, as that keeper's runs of dated keys were. A new run takes a spare of up to one and a half times its expected length, and we expected a third of its changes' size in memory.
Random keys hardly compress, so their runs came to more than half of that size. Such a run therefore took a short spare and made it longer, and hardly any run could take the file that it left.

An unused spare is deleted after three minutes, with a pause for the sake of the log's syncs. That pause shrinks as files wait, so the pile was bounded, but it took a quarter of an hour to reach its height.
Meanwhile the keeper allocated and freed those blocks, which spares are there to avoid.

## Options

| Option | Verdict |
| --- | --- |
| Delete faster | No. It hides the pile, and frees blocks under the log's syncs. |
| Expect the rows' size before compression | No. A run of busy states is far shorter than its changes, so it would take a long file and cut it short. |
| Another fixed ratio | No. It depends on the handlers' data. |
| **Expect what that table's latest spills came to** | **Chosen.** It is two numbers for each table of a shard, and replaces the constant. |

With the fix, at half that rate, three keepers had 161 to 192 MB of spares in minutes 10 to 12, and no spare was over three minutes old. They had 124 to 159 MB four minutes before. The old build did not run at that rate.

Test: `runs_of_rows_that_do_not_compress_reuse_the_files_of_expired_ones` in `crates/storage/src/tests/expiry.rs`. Its 30 runs left 29 spares before, and now leave one.
