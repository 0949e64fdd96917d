# A misspelt handler ended as "the outcome is not known yet"

**Found by** an independent tester (a model), with no fault.

**How it showed.** On a busy host, 21 of 24 runs of `twinrun invoke` with a misspelt handler or a bad input waited out their time, and exited 75. A script repeats such a call for ever.

**Cause.** A refusal is believed only once every send of the call is known to have started nothing. A new client sends its first call to a guessed keeper, and
often hears of the real leader before that keeper has answered. The late redirect was dropped, as a keeper that a call has left had no say. So the first send stayed in doubt.
The same gap had been closed once before, for `Forbidden` alone. `Overloaded` had a count of its own, by which any second send made it unknown.

**Fix.** A call keeps the link of each send. Any sealed reply that says that nothing started strikes out one send to that link, whenever it comes. A refusal
is held until none is left, and `Overloaded` asks the same list. The old count also let a keeper answer for a send to another, which the list does not.
Then 72 of 72 such runs exited 2.

**Also considered.** Believing the leader's proven refusal at once. It shows that the key is unused now, but an earlier send may lie at a paused keeper, which leads again
after a deployment that knows the handler. Sending nothing until a leader is known would hide the common case, and leave the one of a leader that has just changed.

**What remains.** A send to a keeper that dies or is deposed before it answers stays in doubt, so that call ends as unknown. That is true, and its repeat is refused.

**Tests.** `a_keeper_that_the_call_has_left_still_answers_for_its_own_send` and `no_keeper_answers_for_a_send_to_another` in `crates/client/tests/calls.rs`.
