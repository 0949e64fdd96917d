# A restored cluster that stopped before its first base blocked every replacement

**Found by** an independent tester (a model).

**How it showed.** The restore said to fence the successor by restoring it. That restore said that it had no base, and fenced nothing.

**Cause.** The advice was the same for every successor.

**Fix.** For one with no base, the error names the way that works: stop it, and move its folder out of the archive. It has sent no effect, so nothing is hidden.
To fence it anyway was rejected, as that would stop a cluster which may be production and cannot be restored.

**Cost.** None.

**Test.** `the_way_past_a_successor_with_no_base_is_named`.
