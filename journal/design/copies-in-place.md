# A cheaper copy, and why it is not run in stages

**The problem.** Handler threads took 22 of the 80 µs that an invocation of `halvard` costs the host, and the aim was 13. A copy had 1,000 misses of L1, so we expected
most of that from running a dispatch in stages, with its handlers grouped by kind. **Grouping gains under 2%. Other changes saved a fifth, and the aim is missed.**

All builds were optimised, with no LTO and no recorded profile. The host's 32 cores were shared, at a load of 30 to 110, and have no hardware counters. We used two tools:

- **The trial** is a variant of `copy_cost` with mixed dispatches: 50 runs and 58 copies each, two in three of them brief, and a worker's share of preludes. *Warm* runs them back to back, and *cold* sleeps for 400 µs before each.
  Callgrind counted its instructions. About 750 of those are SHA-256, which the processor does in far fewer. Every build below gave the same attestations.
- **A cluster** of 3 shards and 3 workers ran at 60,000 calls a second for 3 s. Each worker then has its share of 240,000, in batches of half the size. Times are from each thread's `schedstat`.

## What each change gained

| Build | Instructions for a copy, with preludes | Warm, against the first | Cold | Handler threads in the cluster, µs an invocation |
| --- | --- | --- | --- | --- |
| Before | 16,760 | 1 | 1 | 29.0, 27.9, 29.6 |
| JSON a word at a time, runs played in place, sends held encoded, one clock | 14,320 | 0.88 | 0.92 | 26.3, 25.1, 28.0 |
| Smaller queued runs, digests checked in their short form, empty strings | 14,140 | 0.84 | 0.83 | 24.1, 23.9, 23.0 |

The parts of each row were built together, so their gains are read from the call trees and from `perf`.

| Part | Before | After |
| --- | --- | --- |
| Decoding JSON, four or five texts for a copy | 2,730 | 2,040 |
| Encoding it | 1,270 | 1,210 |
| Starting a run and forgetting it | 2,120 | 1,480 |
| A send, from the call to the outcome, without its JSON | 650 | 310 |
| Finding where each run starts | 400 | 260 |
| Comparing empty strings, as a share of the thread's time | 4.4% | none seen |

**JSON.** `serde_json` must go on deciding what a text means, as that is released behaviour. So the reader in `proto/src/json/read.rs` takes only structs, lists, natural numbers and plain strings, and hands
every other value to the library in mid-text. After any error the library reads the whole text again. Our first design gave up with an error at whatever it did not know. But a `Deserialize` may
unwrap that error, or skip elements in a loop until one reads, and would then panic or spin on a text that it used to accept. Writing digits eight at a time saves few instructions, but spares a call to `memcpy` for each number.

**Empty strings.** [We had left this](workers-on-a-beat.md#open), as it replaces `bcmp` in users' programs. The SDK has since replaced `sin` and its kin in the same way.
Release 0.6 shows only 0.8% there, probably as its recorded profile specialises the comparison. A user's own worker has no such profile, so users gain more here than the benchmark does.

## Lookups, effects and the client

| Change | Thread | Before | After |
| --- | --- | --- | --- |
| A lookup's task is half as large, rings the bell once for a batch, and keeps its histogram | The worker's main thread | 6.7, 6.8, 7.5 | 6.4, 6.6, 6.2 |
| Slow effects gather for a twentieth of their time | The worker's thread for effects | 3.0, 2.9, 2.8 | 2.3, 2.5, 2.4 |
| | `bank`, which users do not gain | 1.4, 1.4, 1.3 | 1.2, 1.3, 1.2 |
| The client prefetches the calls of a bundle | The generator with its client | 6.1, 6.1, 6.6 | 5.3, 5.7, 5.4 |

The first row is close to the noise. In the last, the client's largest function fell from a tenth of the thread to 3%. That build also prefetched the generator's books, which did not pay.
An [earlier trial](workers-on-a-beat.md#what-did-not-pay) of gathering effects gained nothing. Half of its mix were payouts, which were gathered anyway. At 400 a second for each worker they are not.

A lookup over HTTP/2 takes 25,700 instructions. `h2` has 13,600 of them, its types for headers and addresses 4,000, copying and allocating 5,200, `tokio` 1,500 and our own code 1,000.
So one task for a whole batch could save at most 6%, and was not built. The mock `risk` is `h2` and the kernel too, and was left alone. Much less would need an HTTP/2 of our own, which we do not want to keep.

## What did not pay

| Idea | Result |
| --- | --- |
| Run a dispatch's handlers grouped by kind | With grouped and mixed dispatches taking turns in one process, and the sorting not counted: 0.97, 1.01 and 0.99 of the time when warm, and 0.98, 0.99 and 0.98 when cold. Misses of L1 that hit L2 cost this processor little. We therefore built no other stages |
| Prefetch the generator's books when a call is sent | They had 4.2% of its thread before and 4.7% after, on a million accounts. Removed |
| Huge pages for workers' heaps | Handler threads took 19.9, 23.2, 21.1 and 22.4 µs, against 20.5, 21.1, 21.5 and 20.4 |
| Keep the decoded state between the steps of a run | Not built. A sixth of the copies follow another step, so it would save 1.3% of the instructions |
| Take the lock and read the clock once for a group of runs | Not built. It might save 5%, but one slow handler would then hold back the others of its group, and their reports |

## What is left

A copy takes 1.4 to 2.0 µs in the warm trial, 1.8 to 3.0 in the cold one, and about 3.8 in the cluster, where a sixth is the kernel's. No function has over 5% of the thread.
The larger items are each a check or a part of the format: 3,900 instructions are JSON and its reading back, and 700 are seals.
The gap between warm and cold is paid at each waking, so fewer and larger dispatches should gain more than further work on the code.
