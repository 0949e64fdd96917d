# A replaced machine only had to boot to oust its replacement

**Found by** a model that tested release 0.3.

**How it showed.** The old machine booted, and within 1 s its replacement failed `/healthz` for good. With another keeper down, 3 s of that stopped every shard, also after the old machine had gone again.

**Cause.** Before its first join, a process read only its own saved view. That listed its own address, so it asked no holder and joined. Its peers then closed their links to the replacement, and listing that again needed its vote.

**Fix.** A process joins only by a view that a peer or the directory has borne out, and so finds the holder that serves. If a wrong address is listed all the same, [peers answer the process that is there](view-never-reaches-keeper.md) once that address is dead.

**Rejected.** Making the join conditional on the listed address would close the same gap, but needs a new logged change, and would not help after a wrong join had been logged.

**Cost.** A keeper's first join waits for one more question to a peer. Its shards do not wait.

**Test.** `a_replaced_machine_that_boots_leaves_its_replacement_listed` in `crates/twinrun/tests/deployment/addresses.rs`.
