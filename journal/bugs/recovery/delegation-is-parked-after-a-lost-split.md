# After a recovery had undone a split, delegated calls were parked at their host

**Found by** an independent tester (a model), on real processes, after a recovery that undid two splits.

**How it showed.** `twinrun sends` listed delegations as sends that may have run already. Their keys got 503 until an operator retried or discarded each.

**Cause.** A recovered parent passes on a send for an entity that has left it, and has it parked, as the child may have run it. It did the same with a delegation.
The caller's shard asks the host about a call that has no end, but a host does not answer while it has the send.

**Fix.** A new owner that has its slots drops such a delegation. If it has run the call, or still has it, that run gives the end. Otherwise the caller's inquiry ends the call, as it does any whose outcome a recovery has lost.

**Rejected.** Having the host withdraw it, so that the client can repeat the call. A withdrawal does not name its send, so that of a repeated delegation could end a later one of the same key, which would then run twice.

**Cost.** Such a call fails and uses up its key, even if it never ran. Its error says to look at the histories.

**Test.** `a_delegation_that_a_recovered_parent_passes_on_ends_with_no_operator`.
