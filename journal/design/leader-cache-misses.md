# A leader's cache misses, and a profile that never saw a keeper

**The problem.** Once lanes ran on a beat, the thread that leads the house account's shard set the peak: it was 85% busy at 180,000 invocations a second.
The aim was to halve its cost, and that of all keepers. **That was missed.** In `testing/cost`, leaders take about 30% less time, and followers about 22% less.
Those figures multiply two separate comparisons, which are the last two rows of [the table](#each-change-by-itself).

## How it was timed

`twinrun-cost --per-entry 72` runs the real lanes at 240,000 invocations a second of virtual time, on 6 shards, and reads the thread's processor time round each pass.
It has no sockets, and all nodes share one core's cache, so it may overstate what prefetching gains on a core that a lane has to itself.

The host was loaded four times over, and one binary's time moved by 25% from run to run. Running the versions side by side on fixed cores did not help,
as each core had another neighbour. **Swapping their cores every 30 ms did:** ratios then repeat to 1 or 2%. Compare figures only within a row.

## The roofline

The cores ran at 3.5 GHz. A dependent load took 14 ns within 2 MiB, and 164 to 179 ns from memory.

| For one commit, at the end | Leader | Each follower |
| --- | --- | --- |
| Instructions | 30,500 | 9,400 |
| Their time, at three a cycle | 2.9 µs | 0.9 µs |
| Lines of data and of code that miss a cache of 1 MiB | 186 and 104 | 38 and 6 |
| Their time, if each waits alone for the shared cache | 4.1 µs | 0.6 µs |
| Measured before this work, with 16 codegen units | 11.2 µs | 2.6 µs |
| Measured after it, in a release build with the profile | 7.4 µs | 1.9 µs |

So a leader ran at under one instruction a cycle. One pass goes through 850 KB of data and 480 KB of code, and an invocation lives for several passes.
Each stage found its run, its queue and its request cold, and followed those pointers one invocation at a time.
`dependency_of` had 0.5% of the instructions and 3.8% of the time. Three earlier rounds had counted instructions, and so had passed it by.

A pass with nothing to do takes 2 µs. Small entries are dear all the same. In single runs, leaders took 28, 20, 15 and 11 µs an invocation with 8, 36, 72 and 144 commits in an entry.

## Each change by itself

Each cell is µs for an invocation, before and after, in three runs.

| Change | The house account's leader | All six leaders | All twelve followers |
| --- | --- | --- | --- |
| Each stage prefetches for its whole batch | 4.67, 4.40, 4.52 to 4.31, 3.90, 4.04 | 22.9, 21.4, 22.0 to 20.1, 18.3, 18.8 | 10.6, 9.8, 9.7 to 10.2, 9.2, 9.3 |
| The history's index of times no longer decodes each commit again | 4.31, 3.90, 4.04 to 4.24, 3.87, 4.04 | 20.1, 18.3, 18.8 to 19.9, 18.1, 18.6 | 10.2, 9.2, 9.3 to 9.6, 8.7, 8.6 |
| The allocator prefetches its next block | 3.65, 3.95, 4.03 to 3.57, 3.87, 3.89 | 17.0, 17.9, 18.2 to 16.8, 17.7, 17.7 | The same |
| Buffers sized for a busy shard, a hash map for the order of sends, and a cheaper `Demand`, together | 3.57, 3.87, 3.89 to 3.58, 3.75, 3.81 | 16.8, 17.7, 17.7 to 16.5, 17.2, 17.3 | The same |
| All of those, less what dated keys, atomic calls and waiting calls added meanwhile | 4.25, 4.10, 3.86 to 3.76, 3.60, 3.44 | 21.5, 20.5, 19.4 to 17.7, 16.9, 16.5 | 9.8, 9.4, 9.0 to 8.8, 8.5, 8.2 |
| The recorded profile, in a release build | 3.36, 3.28, 3.04 to 2.64, 2.62, 2.45 | 16.4, 15.6, 15.1 to 13.7, 13.5, 13.0 | 8.5, 8.0, 7.9 to 7.1, 6.9, 6.8 |

These were timed with dispatches that all started large. That would have quadrupled the memory of the many small dispatches of costly handlers, so one now grows once. That was not timed.

## A recorded profile

We guessed that `8e97e64` owed its higher peak to cheaper code in its keeper. Its journal names none, and its scheduler differs only in its patience. What it had was other pacing, cheaper workers and a profile.

**That profile held no function of `twinrun-keeper`.** A process writes its counts when it exits, and `twinrun dev` ends its keepers with SIGKILL. Our first port had the same fault.
It showed when two overloaded clusters ran side by side: workers fell from 40, 40 and 38 µs to 32, 34 and 30, and keepers had 63, 63 and 54 for 61, 62 and 58.
[`pgo/record`](../../pgo/README.md) now stops each keeper itself, and fails if one of the main crates has no counts.

The profile keeps only functions with a count of 2,000 or more. It is 2.2 MB, or 0.5 compressed. The others are optimised for speed as before, where counts of zero would have had
recovery and backups optimised for size. The price is a longer build and a larger program: with the first profile, its code and constants grew from 31 to 52 MB.

## What failed

| Idea | Result |
| --- | --- |
| The allocator's cache for blocks of up to 64 KiB, and not only 1 | Leaders gained 1 to 3%, for 3 MiB more on each thread. The harness flatters it, as all lanes share one cache |
| LZ4 with an acceleration of 4 | Nothing on the house account's leader, and 0 to 3% on all leaders, for 5% more bytes |
| Prefetching the room that the overlay, the entry and the store's changes grow into | 1 to 5% slower |
| Settling the store's recent rows by their total size, so that one batch over 4 KiB does not settle them all | Nothing on the lanes, with 72 or 500 commits in an entry |

## Long passes

We looked for runs of samples within one function, in 20 s of real processes at 40,000 a second and in 1.4 million invocations of the harness. In the processes no small function held a lane for over 2.3 ms.
In the harness the longest leader's pass was 2.1 ms. One follower's took 18 ms. The longest runs of samples there were in a timer interrupt, so we suspect the host.
What recurs is the acknowledging of 50 ms of batches at once. Neither run had more than a million accounts.

## What is left

The profile is flat. LZ4 has 5.5% of a leader's time, and the misses in the state's pages 3.6%. On real processes, a leading lane spent 12% on writing to its sockets and 3% on reading them.

- **Applying is a fifth of a leader's time,** but its next dispatch reads the result, so another thread would add a hand-over to every commit.
- **A pass makes two dispatches,** one for chained runs and one for the rest, mostly to the same crew. Merging them needs the rules for stalls to go by run, as no spare can take a chained one.
- **Sends that wait become rows,** with two more for their order. On a shard that had fallen behind, that was about 5% of the lane.
- **Most of the house account's lane is ordinary work.** That lane costs 1.2 times the mean of the six, so more shards should relieve it, at the price of smaller entries.
