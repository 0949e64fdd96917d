# A service's limit stopped payouts, or was passed

Models that tested release 0.3 on real processes found three faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With one link between keepers cut, 24 of 60 payouts were never sent. | A demand for permits that went unanswered was sent to the directory's followers, which dropped it. | A keeper passes on, once, a message for a shard that it does not lead. The grant comes back the same way, and the shard keeps to that way until it goes unanswered. |
| At a bank that stalled, `--in-flight 5` became 10 after a minute and 15 after two. | A claim stopped counting at its fence, or at a refund, while its worker still held the connection. | It counts until its final report, or until its worker is lost or down. |
| Each split let a few more requests through. | The parent's new leader reported only the claims that it kept, before the child reported the others. | The parent also reports the claims in the rows that it gave away, until 5 s after the child has adopted them. |

Granting nothing during a handover was rejected: one that never ends would stop the service for the whole cluster.

A service that holds requests and never answers now fills its limit, or a shard's 2,048, for up to an hour. Moved claims count twice for a few seconds. A child that has no leader for 5 s after
the adoption is not counted, like any shard that has none for so long. `the_requests_of_a_shard_that_has_no_leader_count_against_the_limit` shows that, and is expected to fail.

Tests, in `testing/sim/tests/cases/effects.rs`: `payouts_to_a_limited_bank_go_round_a_broken_link`, `requests_that_a_service_holds_past_their_timeout_count_against_its_limit` and
`a_split_does_not_pass_the_limit_on_requests_in_flight`.

## Silence is no answer

The coordinator took 5 s of silence to mean that a shard's requests had ended. It did so because a new leader with nothing in flight says nothing, and its predecessor's count would have stood for ever.
Now the coordinator polls a shard that is silent while it has a count, or that it has never heard from, and only the answer changes the count.

The cost is that a shard which stays down keeps its share, and after a change of the directory's leader holds up that service's effects in every shard. A limit that a service has asked for is worth that, and an operator can lift it.
