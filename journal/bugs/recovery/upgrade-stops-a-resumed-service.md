# After an upgrade, every payout of a running service became unknown

An independent tester and a reviewer (both models) found this before release 0.7. Release 0.6 had restored an archive that listed a later effect of one service, and the operator had resumed all but that one.
After the upgrade no payout of any service was sent, and nothing said why.

A restore by release 0.6 names the services whose effects the books lack, and each name stays until that service is resumed. [The one hold](../../design/one-hold.md) made any such name stop all services.

| Option | Why, or why not |
| --- | --- |
| Let a name stop only its own service, as in release 0.6 | Not built. A cluster that is upgraded during the hold could then repeat a payout through another service. |
| Pause all services at the upgrade | Not built. The names are in the shards, and it would stop a cluster that was paying. |
| A name stops the other services until the shard has logged their resumption | Chosen. A running service pays on, and a held one is guarded as after a new restore. |

Until the first order, a restored shard holds the old cluster's policies, in which services run. Those do not count as a resumption, as they do not show the named services held.

Test: `a_service_that_release_0_6_has_resumed_pays_on_after_the_upgrade` in `crates/shard/src/tests/restores.rs`.
