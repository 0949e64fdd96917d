# A backup with a low `--rate` lost every cut

**Found by** a model that tested release 0.3.

**How it showed.** With 96 shards and `--rate 1`, each cut failed with "its keeper has restarted, or has given up the cut".

**Cause.** The shards take turns, so each waited over 10 s between two chunks, and a keeper gives up a cut that is unused for so long.

**Fix.** A copy that waits for its turn tells its keeper every 2 s to keep the cut open. Asking for the last chunk again was rejected, as that would pass the rate. So was a longer timeout, which some rate would still pass.

**Cost.** One small question for each waiting shard every 2 s.

**Test.** `a_cut_stays_open_while_a_slow_copy_waits_for_its_turn` in `crates/twinrun/tests/backup/cuts.rs`.
