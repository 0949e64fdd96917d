# Restarts could activate an earlier schema beside a call that then stored the later one

**Found by** an independent tester (a model), by reading.

**How it showed.** A build with a later schema had stored nothing yet, but one of its calls waited on an inline effect. Workers restarted with an earlier build, which took over. The call then resumed on its own build, and left a state that the active one could not read.

**Cause.** A restarted worker's check counted only stored states.

**Fix.** It first asks each shard how many invocations each other build is to resume. If a build has any, and has a later schema, the worker exits before it joins.

To refuse every earlier schema was rejected. A build that fails all its calls could then not be taken back by restarts.

**Cost.** One more question to each shard for each other build. A worker that may take over can now read other workers' catalogs.

**What is left.** A call that begins after the last worker's check is not seen, like any write after it.

**Test.** `restarts_activate_no_earlier_schema_while_a_call_may_store_the_later_one` in `crates/twinrun/tests/handlers/deployments.rs`.
