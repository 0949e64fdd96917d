# One batch of recalls stopped a shard

**Found by** an independent tester (a model), with a limited `read` token and no fault.

**How it showed.** A call had made 1,000 sends, which bounced. After the next checkpoint, one batch of 10,000 recalls of its key kept the shard from taking payments for over half a minute. With sends that had committed, it moved leaders.

**Cause.** To find a recall's charge, the leader looked up a row for each send, before it asked whether there was room. So a recall that it put off cost as much as one that it answered. Sends that had not bounced were charged nothing, although every replica looks them up.

**Fix.** The leader looks for room first. A recall, a repeat or a cancellation is charged 4 KiB for each send, with no lookup. A history with a limit of 0, which is answered with one commit, is now charged like any other.

**Cost.** A shard has at most five recalls of 1,000 sends open at once, or 4,096 of one send. Other questions are told to ask again meanwhile.

**Tests.** `repeats_are_put_off_by_the_sends_that_they_look_up` in the simulator, and `questions_about_history_are_limited_by_what_their_answers_may_hold`.

## The fix got other callers refused

An independent tester (a model) had six callers recall one key of 1,000 sends. They filled the shard's one room for answers, and 43 of another caller's 117 repeats got 503.

Questions that are charged over 64 KiB now start only while such questions hold under 12 MiB. The other 4 MiB are kept for small ones, however far the last large one goes over. So a shard has four such recalls open at once.

A recall's size is in its key's row, so the leader now reads that row for some recalls that it puts off. It charges those rows to the room too, and reads none once that is full. So about a thousand large recalls within one round of the log still get small questions put off. The room has no share for each caller, so 64 such callers also got 2 of 13 histories refused, which count as large.

The tests are `large_questions_leave_room_for_small_ones` and `recalls_that_are_put_off_read_a_bounded_number_of_rows`.
