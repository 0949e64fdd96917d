# Slow spells, and lines that stand

**The problem.** [Three misses](queues-and-stalls.md) had no known cause. On 40 million accounts the log's syncs were slow for 16 s in every 40. Past the peak, answered calls had a p99 of 400 ms.
And calls were refused at 240,000 to 270,000 a second, in runs that then bore 300,000. **The first is the virtual disk's own doing, and stays. One cause of the second is removed. The third is still not traced.**

Rates are in thousands a second, and times in ms. Every audit passed. [The patch](slow-spells-trials.patch) applies to `938f79ad`, and has the trace, the switches and the scripts.
*The large host* had 32 virtual cores, 12 workers and a release build. *The crowded host* gave 12 cores to 3 shards and 3 workers, at a load average of 100 to 280, with the data in memory and no recorded profile.

## The slow spells

We guessed that merges, deletions or dirty pages got in front of the log. A flush that follows another is also sent by a kernel thread on the core that the disk interrupts, where it might wait for the generator.
So `perf` recorded every request to the disk, and that thread's waits, on the large host: 40 million accounts at 180 for 90 s, with dated keys, and nothing stolen. The whole run had a p99 of 28, and no error.

A *silence* is over 1 ms in which the disk has requests and completes none. Each cell is the range of the rows of 3 s.

| | Seconds 18 to 33 | 57 to 69 | All others from 9 on |
| --- | --- | --- | --- |
| The p99 of calls | 20 to 47 | 16 to 22 | 13 to 16 |
| The p99 of syncs | 5.4 to 7.0 | 1.9 to 5.0 | 0.7 to 1.1 |
| Silences, in ms a second | 330 to 590 | 143 to 352 | 0 to 10 |
| Those that ended with a discard | 0 to 5 | 0 to 2 | 0 to 1 |
| The kernel thread's waits over 1 ms, in ms a second | 0 to 1.2 | 0 to 0.8 | 0 to 2.1 |
| Background writes, in MB a second | 130 to 222 | 117 to 159 | 112 to 266 |

The p99s in this table are means over windows of 100 ms, and so lower than those of whole seconds.

**All three guesses were wrong.** The keepers write no more in a spell, and the silences end with the log's small writes as often as with background pieces of 256 KB. So smaller pieces or longer rests would not remove them.
The spells began 39 s apart, and a flush takes this disk only 0.1 ms. That fits a host which keeps the guest's writes in its own cache and writes them back about every half minute, but the guest cannot see that.

A run of 150 s of `938f79ad` on another such host had one spell, and a worse one. A write took 1.5 ms in place of 0.16, and 34,433 calls were refused. The guest had 4 MB of dirty pages, and wrote 226 MB a second in place of 300 to 470.

**Not tried.** A saver that is 16 MB behind takes no rests, which a slow disk would bring about just when the log needs it most. And every sync on this file system, which has no journal, may write the file's inode as well.
The only cure that we can see is to write less than today's 1,700 bytes an invocation.

## A dated key missed the cache

A new dated key is also looked for among the undated ones, of which the funding leaves one for each account. Only the dated table was prefetched. These are single profiles on the crowded host.

| Change | Result | Kept |
| --- | --- | --- |
| Prefetch both tables, on 10 million accounts at 30 | Lookups and their prefetches fell from 6.2% of the keepers' samples to 4.2%. The keepers' time for an invocation, 115 and 121 µs, is too noisy there to show that | Yes. The run of 90 s above had it |
| Prefetch only the newest run of dated keys, with deposits at 90 | 30.5 µs with it and without | No. That run had it too |

## Lines that stand

Each caller has a line for each handler, and each line was cut for its own growth. Once the first was cut, the others got its room. They stopped growing, and stood at 250 to 600 ms for seconds, while the shard refused other calls at once.

| While the shard refuses calls | The p99 of answered calls on the crowded host, offered 55, 70 and 90 in each run |
| --- | --- |
| As before | 221, 112, 212; 182, 305, 121 |
| Two records are enough | 264, 203, 207; 136, 88, 113 |
| Four records, or four windows of being late | 91, 100, 94; 247, 118, 105 |
| As before, in a second series | 399, 844, 88; 150, 142, 223; 428, 238, 162 |
| A late window counts as one of the eight | 127, 95, 89; 289, 162, 96; 173, 69, 87 |
| As before, in a third series | 124, 112, 127; 259, 137, 85; 146, 105, 122 |
| **A late window counts if the line moves** | 119, 113, 96; 105, 97, 144; 97, 132, 108 |

The builds took turns within each series, and committed 25 to 55. At that size the least pool of calls alone makes about 90 ms.
Counting late windows needs no new threshold. But a lone call also waits in line while a shrunken pool drains, and a flood must not get it refused. So the rule that was kept counts only a line that moves, whose wait grows more slowly than the clock.
A burst is then served as before. **The price:** a caller who keeps a long line at one length, as an import does, is now refused its excess while another caller overloads that shard.

The large host ran the rule without that last condition. A cell is what was committed, the p99 of answered calls, and the generator's own lag. Runs with a star lost over 3% to other tenants, and do not count.

| Offered | As before | A late window counts |
| --- | --- | --- |
| 360 | 342, 62, 25; 337, 100, 24 | 333, 83, 18; 345, 50, 30 |
| 420 | 302, 62, 16*; 313, 279, 87*; 303, 197, 59 | 280, 75, 55*; 318, 65, 18; 319, 62, 21 |
| 900 | 350, 244, 264; 305, 463, 502 | 341, 313, 328; 341, 173, 229 |

These are too few to prove a gain there, and at 900 they time the generator. In the first second of any overload, which the benchmark leaves out, calls still wait for about 500 ms, as it might be a burst.

## The refusals at 240 to 270

We had guessed that the hot shard splits there. Three more series from 180 to 300 logged no split and no change of leader, and the rule for splits would not call that shard hot. They lost 7 to 12% to other tenants, and refused calls from 240 or 270 on, so they explain nothing.
A slow spell of the disk would fit, as it is as long as two or three steps. That is not shown.

A new leader admits 64 calls in a flush, or a 32nd of those that wait, for a second. We suspected that of hiding an overload, as a full lane's calls waited 150 ms or more outside the lines after a split.
Without it, a killed keeper at 180 gave the same p99 of 15 in two pairs of runs, so it stays.
