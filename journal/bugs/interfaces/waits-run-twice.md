# A call of two steps gives each the whole wait

**Found by** a model that tested the HTTP API and the command line on real processes.

**How it shows.** With `Prefer: wait=5`, a call whose key ends in a space took 8.4 s. A cancellation on an entity with no state took 6.3 s while the workers were silent. The answers were right.

**Cause.** `keys.rs` gives the lookup of a padded key and the call itself each the whole patience. A cancellation gives its check of the entity's type a new one, which that may spend more than once.

**Why it is open.** No cure was built. What is left of the wait may be too short for the second step to give any answer, and a test would have to be timed. It has none.

**Fixed in 0.5.** Each later step gets what is left of the wait. If that is too little, the call is unavailable and can be repeated. It still has no test.
