# A move within a machine could give it two of a shard's votes

**Found by** a model that wrote a simulator's test for a gap in [an earlier fix](two-replicas-on-one-machine.md).

**How it showed.** The directory heard nothing from a keeper that still voted, and moved its shard to another keeper of the same machine. A third keeper died, the successor took that one's vote,
and the one machine then confirmed a deposit alone.

**Cause.** Only the balancer kept replicas apart, and it trusted a silent keeper to have stopped. A shard's leader knew nothing of machines.

**Fix.** A leader neither nominates nor promotes a replica beside a voter of the same machine, unless the directory wants both. That exception is for a view that is out of date about machines, which only a directory with voters can correct.
The rules of consensus are unchanged: the leader only chooses among fewer safe changes.

**Cost.** If a third keeper dies during such a move, the shard has two voters until that keeper is back or replaced, and the move waits.

**Tests.** `a_shard_that_moves_within_a_machine_never_has_two_voters_there` in `testing/sim/tests/cases/moves.rs`, and `a_move_within_a_machine_never_gives_it_two_voters` in `crates/replication/src/replicator/reconcile.rs`.
