# Two waits turned into busy loops, and webhooks never closed the circuit breaker

A model that tested release 0.3 found all three, with no fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Effects for a service that the workers lacked were claimed 25,000 to 40,000 times a second. | The worker handed them back as if it were draining, which counts as no failure. | It reports the service as unreachable, so the breaker opens and the effect's detail names the cause. |
| A resumed handler whose lookup failed ran up to 630 times a second while a call waited. | Its pause was only a wake-up, and anything else could wake the entity. | The invocation keeps the time before which it does not run. |
| A bank that answered 201 and reported by webhook got one payout a second for good. | Each answer counted as a failure, and a handler's settlement as nothing. | That settlement closes the breaker. |

Taking every 2xx as a success was rejected. A proxy that answers 200 with nonsense would then make every payout unknown at full speed.

Tests: `a_claim_for_a_missing_service_is_unsent_and_says_why` in `crates/twinrun/tests/worker`, and `a_webhook_closes_the_circuit_breaker` and
`an_invocation_that_is_put_off_waits_however_often_its_entity_is_woken` in the keeper.
