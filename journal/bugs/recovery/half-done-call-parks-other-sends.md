# A half-done call parked the equal sends of other payments

An independent tester (a model) suspected this from the code, and a test in the simulator showed it. While a call that a send had started was listed, every send with the same handler and input to that entity was parked as its repeat.

A repeat was known by its content alone, since it has a new send's ID. It also goes back to the same idempotency key, so the leader now compares a hash of that key too. A send or a line with no cause still matches any.
Equal sends of one key, such as those of a timer that sets itself again, cannot be told from repeats, and wait as before.

The leader hashes one more short text for each send, which was not measured. No format changes.

Test: `a_listed_call_holds_up_no_equal_send_of_another_key` in `testing/sim/src/purses/search_tests.rs`.
