# Stalled attempts passed the limit on requests in flight

**Found by** a model on real processes.

**How it showed.** A bank that deduplicates held each first attempt and answered the second. With `--in-flight 4`, nine unanswered requests were open there after 105 s.

**Cause.** The second answer closed the effect's row. The first claim then stopped counting, and its worker listened on for an hour.

**Fix.** When a handler's commit closes a row with open claims, the leader tells their workers to forget those. A worker then hangs up on one that is past its timeout. No answer is lost, as a closed effect takes none.
The message is the one that acknowledges reports, which earlier workers ignore for an open claim.

Counting the claim for as long as its worker listens was rejected. A few stalls would stop all payouts for an hour, although every resend was answered.

**What is left.** The message is sent once. If a link or the leader is lost just then, that request stays open and uncounted. The next claim may also reach the bank a moment before the hang-up.

**Tests.** `a_stalled_attempt_is_forgotten_only_once_a_resend_has_ended_its_effect` in `crates/shard/src/effects/tests/mod.rs`, and `a_worker_hangs_up_on_a_stalled_attempt_whose_answer_nobody_needs` in `crates/twinrun/tests/worker/main.rs`.
They replace an expected failure which required the rejected cure.
What is left has an expected failure in `crates/keeper/src/leader/effects/tests.rs`.

**What was left.** No leader can repeat the message, as the row is gone. The worker is the only one that remembers, so it asks: a leader inquires about every open claim, and when that stops for an overdue one, the worker looks
the effect up and hangs up if it has ended. Asking for its open claims was rejected, as a leader drops those of a worker that was down, whose late answers still matter. The request can still outlast its count by the 12 s in which the worker waits to be asked. On real processes, with the message removed from the keepers, it hung up 12.3 s after the resend.
`a_worker_keeps_asking_after_a_stalled_attempt_that_no_leader_asks_about` replaces the expected failure, which required a cure in the leader.
