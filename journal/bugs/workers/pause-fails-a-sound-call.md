# A pause of the workers failed sound calls for good

A model that tested the system paused all workers for 62 s. Calls that had run for 0.5 s got a final "the handler ran for more than 60 s".

A run's deadline was on the monotonic clock. It fired on waking, before the keeper's cancellation was read, and the keeper believed a report on an attempt that it had
given up a minute before.

The report now names its attempt, and counts only while that is open. That alone is not enough when the keepers were paused too, so a waiting run also looks at its
deadline once a second, and moves it on by any lateness over 5 s. Leaving out all lateness was rejected: a handler that computes between its waits would never be overdue.

It costs one timer a second for each run that waits.

Tests: `a_request_is_not_blamed_for_a_pause_of_its_worker` in `testing/handlers/tests/engine.rs`, and
`workers_of_an_attempt_that_was_given_up_cannot_call_its_request_overdue` in `crates/scheduler/src/tests/hazards.rs`.
