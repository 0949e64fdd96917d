# Storage: the log, state and IDs

## The problem

At the goal rate one keeper takes, each second, 450,000 state updates over 40 million rows, 240,000
new IDs on top of 200 million, 250,000 short-lived book rows and 80 MB of log. Three keepers share
32 cores, so a microsecond on each state update costs 1.35 cores. Every store call runs on a request
thread, where a 20 ms stall is a missed p99. The memory targets are 100 bytes a state row and 4 an ID.

All figures come from the `load` example, on a 32-core virtual machine that other builds and tests
were using. Its load average was 3 to 14 for the comparisons with libraries, and 30 to 120 later.
They are single runs with the system allocator, unless said otherwise. Trust the ratios and medians
more than the tails. The rivals and our first version are in commit 45fe259 (`--contender`); the
rivals were removed in 1f7d2ba. [Format 2](#format-2-ids-that-stay-where-they-are) later replaced the filters and
most merges.

## State: memory with snapshots, against an engine on disk

12 million rows, 450,000 gets and puts a second for 20 s, a checkpoint every 10 s. A step is one
thread's work for one millisecond. Both libraries had 64 MB of cache for each shard, and all files
were in the page cache, which flatters the designs on disk.

| Design | Get and put | Longest step | Background cores | Written | Memory |
| --- | --- | --- | --- | --- | --- |
| Ours in memory, first version | 2.4 µs | 2 ms | 0.04 | 13 MB/s | 1,454 MB |
| Ours on disk (state kept like IDs) | 3.4 µs | 5 ms | 0.04 | 11 MB/s | 248 MB |
| `lsm-tree` 3.1 (fjall's engine, no journal) | 8.9 µs, fell behind | 322 ms | 0.43 | 19 MB/s | 1,573 MB |
| `redb` 5, one transaction for each checkpoint | 3.5 µs | 672 ms | 0.90 | 153 MB/s | 1,666 MB |
| A plain `HashMap`, never saved | 1.4 µs | 6 ms | 0 | 0 | 1,827 MB |
| Ours in memory, second version (ba61aa7) | 1.8 µs | 10 ms | 0.14 | 32 MB/s | 1,494 MB |

We did not find out whether the two long stalls came from the libraries or from our thin wrappers.
They lose on CPU either way. The plain map costs 152 bytes a row, and has no way to take a snapshot.

Our own engine on disk came closer than expected, in a sixth of the memory. We chose memory because
its cost does not depend on the page cache, and because its misses can be overlapped (below). If
state ever outgrows memory, the benchmark shows that the path for IDs can carry it.

The snapshot is not taken from the table in memory. We considered copy-on-write pages and did not
build them: with hashed keys every page is touched within milliseconds of a snapshot, so the whole
table would be copied on the request thread. Changes are instead written as sorted runs, as for IDs,
and a snapshot is the list of runs. One mechanism then serves checkpoints, scans and staging for all
three tables.

### Wrong guess: a cache miss costs 100 ns

We expected 0.4 µs for a get and put, and measured 2.5 µs with 40 million rows. `perf` put it on the
loads in the hash pages. Huge pages under glibc changed nothing (2.46 µs). Two things helped:

| 40 million rows, full load | State | IDs | Book | Request cores |
| --- | --- | --- | --- | --- |
| Changes in a second hash table | 2.5 µs | 1.1 µs | 1.2 µs | 2.0 |
| Changes appended to a list, sorted in the background | 1.9 µs | 0.70 µs | 0.88 µs | 1.5 |
| And `Store::warm` on about 37 keys at a time | 0.69 µs | 0.63 µs | 0.75 µs | 1.0 |

The list does not merge repeated writes until it is spilled, so it spills sooner: state alone writes
32 MB/s instead of 13, and takes 0.1 more cores in the background.

### Memory

Growing pages by an eighth gave 101 bytes a row under load, and by a sixteenth 95 (72 just after
opening), at 0.62 and 0.64 µs. With mimalloc, which keepers use, it is 97 to 100.

mimalloc's huge pages are a trade. In two pairs of runs, `MIMALLOC_ALLOW_THP=0` saved 720 to 780 MB of
4,500 and cost 20 to 50% more time for each row. With huge pages the p99.9 step was about 7 ms in
four of six runs, and without them 1.1 and 1.3 ms. We suspect the first touch of a huge page.

## IDs

12 million stored, 240,000 absent gets and puts a second for 20 s.

| Design | Get and put | Longest step | Background cores | Written | Memory |
| --- | --- | --- | --- | --- | --- |
| Ours on disk, first version | 1.1 µs | 1 ms | 0.19 | 96 MB/s | 322 MB |
| Ours in memory (IDs kept like state) | 2.6 µs | 2 ms | 0.12 | 58 MB/s | 2,788 MB |
| `lsm-tree`, 16-bit filters, pinned | 6.3 µs | 59 ms | 0.17 | 19 MB/s | 931 MB |
| `redb` | 7.9 µs | 872 ms | 1.60 | 449 MB/s | 1,890 MB |

Disk beat memory even on speed: an absent key needs one cache line from each filter, and those loads
overlap. Our 96 MB/s includes a round of merges that fell inside the run.

With 200 million stored a new ID took 1.7 and 1.9 µs, against 0.53 in an empty store. That is 0.3
more cores on each keeper's request threads, or 3% of the host for three. The merges after the bulk
load had not finished and took another 0.37 cores, which makes it 6.5%. We have no figure for the
settled state: the disk was too full to repeat the run. Straight after the load, with up to 125 runs
in a shard, it was 4.3 µs.

Filters and block indexes come to 2.7 bytes an ID by calculation, and the process held 3.5 and 4.0
after opening. The goal of memory bounded by a cache is missed on purpose. Random IDs have no
locality, so a filter that is not in memory means a disk read for every new ID.

## Format 2: IDs that stay where they are

On a whole cluster, 200 million IDs cost 40% of the rate and 7.3 bytes each, and three replicas took 71 GB.

### What the profile showed

We filled one store with 120 million IDs and kept adding 240,000 a second. A shard had 52 files when the fill ended.
The merger took 0.68 cores and wrote 170 MB/s, for 23 MB/s of new rows, and a fifth of all samples were the kernel
preparing fresh pages for it. The filters, which we had blamed, took 15%. So the cost was the merges, and the merges
existed only to keep the filters few. A scrub also kept the filters of replaced runs alive, for minutes. We read that
in the code, and did not measure its share of the 7.3 bytes.

### Designs

| Design | Result |
| --- | --- |
| A filter for each run, and merges of eight (format 1, at 57fc46a) | Below |
| The same with no merges | 4.3 µs a new ID with 125 runs, as measured above. Each run adds 3 block reads for 10,000 IDs. |
| Filters interleaved, so that one page answers for 64 runs | Not built. Their mistakes still add up, to 2% for 64 runs. |
| Rows in a file that is only appended to, and an index on disk that is merged | Not built. By our estimate the index, at 8 bytes an ID and ten rewrites, costs as much as one more copy of the rows. |
| One table of fingerprints that the lane updates in place | Not built. It would have to grow on the lane. |
| Locators that name the run, joined in memory with a heap and then with a tournament tree (03dba2a) | Opening 200 million IDs took 8.2 to 11.6 s of CPU, nearly all of it in joins. Each entry waited for the one before. |
| **The same, joined by sorting 1,024 entries at a time (177ba45)** | 5.7 s |

Format 1 and the winner then ran side by side,
in memory-backed folders, with 68-byte rows and freed memory kept, on a machine that other work kept busy:

| 200 million IDs, and 240,000 more a second | Format 1 | Format 2 |
| --- | --- | --- |
| Get and put, empty and full | 0.35 and 1.08 µs | 0.39 and 0.89 µs |
| Background cores | 0.57 | 0.09 |
| Written a second | 187 MB | 9 MB |
| Written by the end of the fill | 23 GB, with merges still owed | 8.7 GB |
| On disk | 14 GiB | 8.3 GiB |
| Growth in memory for each ID | 4.0 bytes | 3.0 bytes |
| Opening | 0.2 s | 1.2 s |
| CPU for a scan of every row, opening and the merges or joins that followed included | 29 s | 50 s |

Format 1's figures for the background are its backlog, which ends in time. That backlog is also what the cluster met.
A lookup gained little: a locator takes three or four cache lines where a filter took one. Scans and opening lost.

Rebuilding a bundle when the newer ones hold a sixteenth of its rows, not an eighth, showed no gain in lookups.

Past 256 runs a bundle is merged after all, or its files would be too many. With 490 million IDs, and those merges
under way, a new ID took 0.80 µs and memory had grown by 3.4 bytes an ID.

Memory is still not bounded by a cache. A locator could be paged like anything else, but each new ID would
then wait for a disk read on the lane.

### Compression

These are 8 KiB blocks of a real cluster's runs, through the libraries' Python bindings:

| | IDs | State | Time for each byte |
| --- | --- | --- | --- |
| **LZ4** | 57% | 49% | 1.3 to 1.6 ns |
| Zstandard, level 1 | 50% | 36% | 3.2 ns |

A byte of fresh page cache costs about 3 ns here, so LZ4 roughly pays for itself. It is a fifth of a saver's profile.
Another quarter was dropping overwritten changes while sorting, a cache miss at a time, and is gone (231a6b2).

### State and the log

State was rewritten whenever its files had doubled. Funding overwrites nothing, so those merges dropped nothing, and every
shard of every keeper reached the point together. The store now counts its live bytes (177ba45).

The directory's few entries kept the log's oldest segment alive, so the log grew towards four times its live size, and
each new segment cost a blank. They are now moved when that is cheap (8b0115b). Three keepers' segments took 7.8 GB
after 32 s at 400,000 deposits a second before, and 5.0 to 6.4 GB in runs of up to three minutes after.

### On a cluster

These are single runs on the development machine, in builds without LTO. They include other changes of the same day.

For 200 million IDs we wrote 183 million made-up ones into each keeper's stopped store, with their files in memory, and started
the cluster again. So this run has no fill before it, and no scrub.

| Deposits a second, for 3 s each | 200,000 | 300,000 | 400,000 | 500,000 | 650,000 | 750,000 | A keeper's memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99 in ms, from empty | 3.8 | 3.8 | 4.6 | 5.1 | 6.4 | 27 | 926 MB |
| With about 200 million IDs | 3.2 | 3.8 | 4.5 | 4.9 | 6.7 | 8.6 | 1,429 MB |

| `halvard` at 120,000 a second | p99 in ms |
| --- | --- |
| 40 million accounts, for 110 s straight after funding. The disk held 18 GB. | 13, and 81 in the worst second |
| The same data, in a build that rewrites all state without pause: seven stages of 4 s | 11 to 12 |
| 10 million accounts, in a build whose replicas all scrub without pause: three stages of 3 s | 10 to 11 |
| That run's next five stages, in which a keeper was killed, and rebuilt from nothing in 3 s | 72 with the kill, 14, 13, 73, 14 |

We do not know the cause of the 81 or of the 73. The first of those runs had almost no merges. With 40 million accounts a keeper served 1.3 s
after a restart, and 8.9 s after losing its disk.

## The log

| Load | Ours: p50, p99 | `raft-engine` 0.4: p50, p99 |
| --- | --- | --- |
| 80 MB/s | 0.37, 0.9 ms and 0.43, 1.4 ms | 0.57, 1.2 ms and 0.64, 7.2 ms |
| 3.6 MB/s | 0.29, 4.9 ms and 0.29, 0.9 ms | 0.50, 9.8 ms and 0.47, 4.0 ms |

Ours overwrites blocks that exist: it reuses segments at once, and pads ahead of small writes, which
doubles the bytes at low rates. `raft-engine` ran with its default purge threshold and so reused no
file in these short runs; tuned, it might close the gap. It also needs protobuf entries. We wanted
to decide for ourselves what a damaged log reports, and that settled it.

`O_DIRECT` was not worth its alignment rules. In a separate probe of 40 KB writes with a sync, two
runs side by side gave medians of 492 and 311 µs buffered against 499 and 301 direct when
overwriting, and 860 and 606 against 765 and 513 when appending.

After damage the log keeps one unbroken chain of records. Keeping the records on both sides of a gap
would save more, but the lost record may have replaced a tail, and that tail would come back.

### Open: the tail with three keepers on one disk

Three copies of the full load wrote 530 MB/s, with a log p50 of 0.85 ms and a p99 of 17 to 20 ms.
Half the rate gave nearly the same p99 (15 to 17 ms). The machine's other work saturated every core
in both runs. `perf trace` showed syncs of 25 ms that hit some threads while the others went on, and
the device's mean flush took about 0.1 ms, so we suspect kernel workers waiting for a core. One
keeper on a calmer machine had a p99 of 2 to 4 ms. This needs a run on a quiet machine, and so does
the pacing of merges, which we never compared with none.

Without real-time priority, at a load average of 70, the log fell seconds behind. It needs its CPU.

## Do the tests notice?

Each of these was planted in turn.

| Bug | Failing tests |
| --- | --- |
| Checksums are not compared | the frame property, and three damage tests |
| A segment's stated end is ignored | `a_damaged_log_is_part_of_a_state_that_it_once_had` |
| A new segment does not repeat the ballots | `the_log_matches_a_model`, and two more |
| A moved entry replaces its successors | `the_log_matches_a_model` |
| Every merge drops deletions | `a_store_matches_a_model` |
| A saved book row is deleted without a trace | `a_store_matches_a_model`, and the kill test |
| A replaced store may still save | `a_staged_store_takes_over_at_its_first_checkpoint` |
| The oldest run that a locator names wins | `the_newest_version_of_an_id_wins_in_bundles_and_merged_runs`, and the model |
| A join does not renumber runs, or a search stops at its first match | `merged_lists_match_a_plain_search`, and five or six more |
| A filter of format 1 is asked about another hash | `a_directory_of_format_1_opens_whole_and_grows` |
| State always counts as stale | `new_rows_are_written_once_until_their_files_are_many` |
| A deleted row still counts as live | None at first. Now `row_bytes_follow_puts_and_removals` |
| Old entries are moved only from a log of four times its live size | `a_few_old_entries_do_not_make_a_long_log_longer` |
| A blank is begun on a full disk | `no_blank_is_begun_on_a_full_disk` |

None of this crate's tests cuts the power, so none would notice a missing sync.
