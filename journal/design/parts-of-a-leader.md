# The parts of a leader

**The problem.** `crates/keeper/src/leader/mod.rs` had 831 lines, and was the most often changed source file in each of two releases. Its parts took their context in tuples, such as `(queues, budget, proposal)`.

**The choice.** One `Context` of six references is lent to each part. `mod.rs` only orders a pass, and has about 240 lines. Requests, proven statements and background jobs each have a file that routes them.
A trait for jobs was not taken: they need different inputs, and a plain call shows the order.

**The check.** 250 simulator seeds, under six sets of flags, kept their fingerprints and their counts of events.

**What failed.** Polling the upkeep of history with the other background jobs, at the end of a pass, changed 13 of those 250 fingerprints, as its item then came after the admitted calls. All 250 still passed. It stays where it was, so that the change is known to alter nothing.
