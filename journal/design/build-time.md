# The time of a first build

**The problem.** The README's first command was a release build, which took 7 to 10 minutes on 32 cores and 43 minutes of processor time.
A new project's first `cargo test` took 17 minutes of processor time, and the workspace's test build 58. An independent tester (a model) reported the first two.
The targets were 12 minutes for the demo and 6 for a new project.

**The method.** Each figure is user and system time from one run, with Rust 1.95 and the crates already downloaded. Whole builds began with an empty target folder.
A wrapper around `rustc` gave each unit's time. The host had 32 cores and a load of 55 to 100, which inflates processor time and makes wall time and latency meaningless.

## The time is in optimising our own crates

We expected the 330 dependencies to be the cost. At `opt-level = 1`, the workspace's crates take about two thirds of the build: the command line 135 s,
`bench` 80 s and `server` 78 s, against 29 s for the dearest dependency, `object_store`. Unoptimised, those three take 15, 17 and 13 s.
So the choice of profile matters, and the list of dependencies matters little.

## The demo

| Profile | Build | The demo's own processor time |
| --- | --- | --- |
| Level 1 everywhere, with no LTO, debug assertions or incremental state | 20.6 min | 27 s |
| Level 0 everywhere | 7.6 min | 69 s |
| The same without debug assertions | 7.9 min | 74 s |
| **`quick`: level 0, with seven crates at level 1** | **8.5 min** | **55 s** |

From a fresh clone, `cargo run --profile quick -- demo` took 10.2 minutes in all, at a load of about 100. `cargo install --profile quick` then took 2 s.

The unoptimised demo has no hot spot: no function outside the kernel and the C library takes 0.4%. So we added up the samples by the crate that holds each function,
and optimised the crates that had the most samples for each second of compiling. The next would be `keeper`, with 10% of the samples for 45 s, and `sdk`, with 6% for 34 s.

Two things failed. Turning off debug assertions gained nothing, so they stay on. A third of the demo's traffic saved only 6 s, and in two runs of three
the frozen worker then held no handler, which left that step with nothing to show.

## A new project

Its template optimised every dependency, to keep a development cluster responsive. Without that, the first `cargo test` takes 4.8 minutes.
The price is a slower worker in a debug build. The project's own code, with the SDK's generic code that it instantiates, was unoptimised already.

We did not put the worker's networking behind a feature that tests leave out. The guide's next command is `cargo build`, which would then have paid for it.

## The tests

A test file instantiates the generic and async code that it uses, and most of its time went into optimising code that runs once.
Cargo sets a level for a whole package. No package is built on `twinrun`, so it is now at level 0, while the crates that keepers and workers spend their time in are not.
The tests of `handler` moved to a package of their own, `testing/handlers`, as the simulator and workers need that library optimised.

| Unit | Level 1 | Level 0 |
| --- | --- | --- |
| `lossless.rs`, whose 64 tests then run in 9 s | 446 s | 79 s |
| The other eleven test files of `handler` | not measured | 44 s |
| The `twinrun` program | 135 s, without LTO | 23 s |
| The twelve test programs of `twinrun` | not measured | 64 s |

Merging test programs would now save under a minute, as the small ones take 1 to 3 s each, and every edit would rebuild more. We did not merge them.

## Dependencies

| Dependency | Cost at level 1 | Choice |
| --- | --- | --- |
| Regular expressions, for the log's `EnvFilter` | 14 s | Dropped. `Targets` reads the documented forms of `TWINRUN_LOG`. Filters by span or by a field's value are gone. |
| `plotters` | 2 s, and 3% of the code in `bench` | Dropped. It was far cheaper than we had guessed. The code that draws plots grew by about 90 lines. |
| `object_store`, `reqwest` and OpenTelemetry | 29, 13 and over 10 s | Kept, for the archive and for traces. |
| `procfs`, `jiff` and `encoding_rs` | 14, 9 and 7 s | Kept. Each would be replaced by a parser of our own, for about 1% of the build. |

## `cargo install`

The release profile is unchanged. Its single codegen unit, LTO and recorded profile are there for the program's speed, so a default install gains only the two dropped dependencies.
`cargo install --profile quick` is for trying Twinrun out. We did not try lower levels for cold crates in the release build.

## The demo on 32 cores

From an empty target folder, with the crates downloaded, `cargo run --profile quick -- demo` took 85 to 112 s in six runs of commits `2f30aa5c` and `ef353246`, and its books balanced each time.
It used 11.0 to 12.8 minutes of processor time. The two runs over 12 minutes were those in which other tenants took the most, 8% and 14%.
