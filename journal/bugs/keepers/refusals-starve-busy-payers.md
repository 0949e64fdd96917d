# Refusals for a full receiver kept busy payers waiting for seconds

In an overload of 12 or 24 keepers, the answered calls had a p99 of 2 to 6 s, and thousands got 503 in place of 429. We had guessed that calls to the house account waited behind its credits.
That was wrong. The keepers' stages showed calls that waited at their own entities, on half of the keepers, and deposits were hardly among them.

**Causes.** The house account was far behind, so each debit that would credit it was refused after its run. That is one call in six, and it voids the rest of its payer's run.

1. The leader took that for a run that its copies had stopped, and made the next one only twice as long as the part that had committed. A payer with 9,000 calls a second then got a handful in each round trip.
2. Once the receiver's backlog had fallen below 16,384, its return was a new burst. So all senders went on for another second, and piled up seconds of credits.
3. The refusal was a plain `Overloaded`. A client that had sent the call again meanwhile could not rule out that send, and said 503. We found this by reading, and 503s remain for other causes.

**Fixes.** A refusal leaves the length of runs alone, as one run gets rid of all its refused calls. A backlog that returns within a second is the same overload. The refusal is `Shed`, after which a client waits for the answer to its other send.

**Cost.** A busy payer's calls run two or three times while a receiver is far behind. That was 5% more executions in all.

**Measured.** [The runs](../../design/release-0.7-machines.md#the-tail-of-an-overload) have the gains, and what is left. With release builds, twelve keepers' p99 fell from 3.1 and 3.8 s to between 0.9 and 1.6.

**Tests.** The script with `behind` and `a_call_that_is_refused_after_its_run_is_told_that_it_has_waited` in `crates/keeper/src/leader/endings/tests.rs`, and `a_backlog_that_returns_when_its_senders_go_on_is_no_new_burst` in `budget/receivers.rs` beside it.
