# Calls that wait for a slow bank use up a client's connections

**Found by** a model that tested the clients on real processes.

**How it showed.** With 900 inline payouts open at a bank that took 15 s, 118 (Python) and 125 (TypeScript) of 600 deposits with a timeout of 2 s raised `Unavailable`. On a second client, none did.

**Cause.** A client has 512 connections to a URL. A call that only waits holds one for 3 s, and then queues again as the equal of a new call.

**Open, and not attempted.** No answer is wrong, each call ends within its timeout, the cluster holds up no other work, and the manual has stated the limit since release 0.3. Keeping some connections for first attempts
would not be enough: each payout holds its first for 3 s too, so 170 a second fill them. It would also put the repeats behind new calls during a failover. The cure is many calls on one connection, as the Rust client has.

**Test.** `test_calls_that_wait_for_a_slow_handler_leave_a_connection_for_another` is expected to fail.
