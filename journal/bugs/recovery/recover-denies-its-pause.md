# `recover` reported no pause after it had paused the services

**Found by** reading the code.

**How it showed.** With another shard still down, `recover` paused every service, gave up its search and printed `"services_paused": false`. The operator was not told why effects waited.

**Cause.** The pause and the search were one step, whose result was dropped if a shard had no leader.

**Fix.** They are two steps. The field is `null` if the pause itself was given up, and the search then does not begin. It costs one more connection.

**Test.** `a_recovery_that_leaves_a_shard_down_does_not_deny_that_it_has_paused_the_services`.
