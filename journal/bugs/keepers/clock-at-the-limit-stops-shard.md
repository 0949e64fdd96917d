# A keeper whose clock was just 5 s slow kept shards that committed nothing

A model that tested the system found it. A drifting clock must cross that band, which is as wide as a round trip to the workers.

**Cause.** A worker judges a dispatch when it arrives, so the way there counts against the keeper. The keeper judged its own clock from pongs, with the round trip in its favour. So workers refused all its work, and it never handed over.

**Fix.** The keeper now counts the round trip against itself, up to 500 ms, and 50 ms more.

Counting workers' refusals was rejected, as a paused worker also refuses the dispatches that waited for it.

**Cost.** A worker counts as skewed from 4.95 s ahead of its keeper, or from 4.45 s if its answer was slow.

**Test.** `a_keeper_that_is_just_too_slow_for_its_workers_finds_that_out` in `crates/scheduler/src/tests/stalls.rs`.
