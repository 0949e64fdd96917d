# HTTP at the peak

**The problem.** Over HTTP the host held 30,000 to 60,000 invocations a second within 20 ms, depending on its other
tenants, where the Rust client held 120,000 or more. An HTTP/1.1 request cannot share a system call with another.

Figures are from the development machine, in builds without LTO, with a million accounts and stages of 2 to 4 s. CPU
is in µs for each invocation, reads included. **Most are single runs**, so they show causes and not sizes.
[The figures of release 0.1](release-figures.md) are the results.

## Links

p99 was 82 ms at 30,000 a second. Each keeper had nine HTTP threads, each with a link to every leader, and
every link costs a leader a write in each turn. Two threads are now the default. One cannot do: at 120,000 each of
the two takes 0.6 to 0.7 of a core.

## The generator's client

| Client | Rate | Its CPU | p99 in ms |
| --- | --- | --- | --- |
| hyper-util's pooled client | 45,000 | 70 | 33 |
| HTTP/2, and keepers that serve it (`e7b46b5`, removed in `6bc4d72`) | 45,000 | 78 | 31 |
| The workers' client, on hyper's connections (removed from the bench in `7d3a4f1`) | 45,000 | 57 | 15 |
| The same, on a quieter day | 90,000 | 38 | 31 |
| A write, a read and `httparse` | 90,000 | 20 | 21 |
| **The same, napping between turns** (`7d3a4f1`) | 90,000 | 18 | 19 |

HTTP/2 saves system calls on both sides, and spends as much again on headers and streams. Two thirds of what is left
is the kernel's. The lean client needs a `Content-Length`, so workers keep hyper, which they need for other people's
servers. hyper's own share of a worker is about 4%.

The nap helps the Rust client too, as a leader's write has nobody to wake: at 200,000 the generator fell from 12 to 10.
Three threads in place of five, each with fuller writes, took that to 7.

## The keeper's HTTP threads

They took 48 at 60,000. Writes to leaders were 17% of that, and waking other threads and being woken about 14%.

| Option | Result | Kept |
| --- | --- | --- |
| **A nap before the thread parks, longer with more open calls** (`751801a`) | At 120,000, where batches are fuller anyway, they take 29, and writes to leaders are 9%. At 90,000, p50 went from 6.8 to 8.6 ms and p99.9 from 30 to 24, and keepers' CPU did not change. | yes |
| Turns of 0.5 ms at most, not 1 | p50 of 8.8 against 9.7 ms at 120,000. p99 was 17 and 71 against 26 and 44, with the faults below still there. | no |
| Tokio's poll of the sockets every 512 tasks, not 61, with longer turns in the generator | Keepers' CPU of 115 against 124 | the first |
| No parser for the usual `Content-Digest` (`2912669`), and no allocation for a route | 4% of the profile before. Too small to measure after. | yes |
| A server of our own in place of hyper | Not built. hyper is about a fifth of the profile, and this port faces strangers. | no |

So turns gave less than we had guessed. Most of the gain came from where threads run.

## Where threads run

At 120,000, ten cores were idle while followers waited 3.9 core-seconds a second. The pinner took an HTTP thread for
as light as a follower, and three cores each had one of them, a worker and a follower: 1.1 cores of work. It now
notices when the API is busy, and weighs its threads as the heaviest (`c47369b`). Fixed weights would waste six cores
whenever callers use the Rust client.

Then the generator sent 17 to 190 ms late. Logging its late turns showed two causes.

1. It opened thousands of connections at the start of a stage. Each was cold in the caches when its turn came, so
   requests cost more, and the backlog outlasted the warm-up. It now fills its pools first, as a running service has.
2. It waited for a core behind compaction and the mocks. The cluster now runs at a lower priority.

| Three stages at 120,000 | p99 in ms |
| --- | --- |
| Four generator threads, left to the scheduler on six cores | 27, 18, 71 |
| A core for each, the mocks on two others, and nodes at niceness 5 | 17, 13, 14 |
| Six threads left to the scheduler, and nodes at niceness 5 | 15, 15, 18 |
| Six threads, four with a core each (`7d3a4f1`) | 14, 16, 15 |
| **The same with three, and a core for each log writer** (`e699efa`) | 14, 14, 14 |

## How many threads

`--http-threads` is gone, and the first rule was a thread for every four cores. Three keepers then shared 32 cores with their workers and the
generator, on `halvard` with 100,000 accounts, for 2 s, without LTO and with nothing pinned, three times each at about `718d6fe`:

| Threads in each keeper | Committed of 40,000 a second | Keepers' CPU, µs | Committed of 80,000 |
| --- | --- | --- | --- |
| 2 | 33,000, 35,400, 38,500 | 350 to 381 | 40,500 to 44,200 |
| **4** | 34,500, 39,200, 39,600 | 333 to 383 | 41,500 to 42,700 |
| 8 | 29,400, 34,300, 34,900 | 413 to 473 | 40,300 to 44,300 |
| The Rust client | all | 298 to 328 | 66,600 to 70,000 |
| `0da52c1` over HTTP | all | 374 to 403 | 56,400 to 57,100 |

So it is a thread for every eight cores, and at least two. That build was slower over HTTP than `0da52c1`. The cores were full, and its workers took
200 to 270 µs an invocation against 100 to 150, so these runs say little about the port itself.

An earlier try collapsed for another reason. The generator's two seconds for a try included its wait for a connection. Behind a backlog, every request ran out
just after it was sent and closed its connection, and the keepers did little but accept new ones. `718d6fe` starts that clock later.

## Threads that follow the load

A fixed number of threads is too many at a low rate, where each is woken for single requests, and too few at four times the rate above.
The port now has up to a thread for every three cores, and connection `n` is served by thread `n` modulo the number that work. That number
rises within 25 ms once they are over 60% busy, and falls by one each second while the rest would stay under 35%. A connection's future is
`Send`, so it moves whole, even in the middle of a request, and its socket registers with the new thread's runtime at its next use.

The first version measured processor time. On a host with a load of 80, a run at 70,000 a second committed 20,000 and logged no new thread. A thread that
waits for a core looks idle by that measure, so it now counts the length of its turns. That run proves little, as the host was overloaded.
With turns, stages of 10,000, 60,000 and 8,000 a second took one keeper from 2 threads to 8 and back, with no error and a clean audit.
That host was shared too, so the gain in time is not measured.

## What a request costs

One thread of the port, under callgrind, at 1,500 invocations a second. Valgrind has no SHA instructions, so its 14,500 for SHA-256 are left out.

| For each request | Before | After |
| --- | --- | --- |
| Instructions in all | 45,000 | 45,000 |
| Those in `Api::respond` | 20,500 | 19,600 |
| Reads and writes of the caller's socket | 1 and 1 | 1 and 1 |

Constant header names and digests that need no allocation gave the difference. It is lost in the total, which moves with the size of a turn.
There are about 20 allocations. hyper is 13,500 instructions, and the client's side of the links 8,000. Nothing else stands out: the route is 1,900,
making the body canonical 1,700 and checking the result's JSON 1,450. In a profile the kernel is 48%, with no system call to spare.
So this path will not get much cheaper without a server of our own, and that would save about a fifth.

## Open

The host has little to spare at 120,000. While its other tenants were busy, the very build that had held 14 ms took 1.4 times
the CPU, and committed 104,000 at most. Five runs at 60,000 then gave a p99 of 19 to 45 ms, and those that recorded
steal had 2 to 7%. The old code committed 72,000 at most in that spell, and its p99 at 60,000 was 301 ms.

The generator does not avoid a keeper that is down, as a load balancer would. So with `--http`, `keeper-killed` sends a
third of all requests there first, and misses its limit for other shards: their worst second was 340 ms at 60,000.

Not tried: pipelining, which few callers use, and `io_uring`, since the time goes in TCP and not in entering the kernel.
