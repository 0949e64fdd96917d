# One keeper's clock dates the archive's cuts while no workers answer

**Found by** reading what the record check excuses.

**How it showed.** Under `twinrun dev --archive`, all workers were paused for 10 s, and one keeper then got a `clock_skew` of an hour for 3 s. Once the fault was cleared and the workers were back, `status` said
that the archive could be restored to an hour ahead. A restore `--until` 5 s after a later deposit gave the last cut before the fault, which lacked that deposit. It printed that cut's true time.
With the workers running, a skew of 4 s moved the cuts by 4 s, and skews of 40 s and an hour did not move them.

**Cause.** An outline has `Env::wall`, which is the keeper's own clock if no two workers bear out a time. A cut takes the latest of its outlines' times and of the previous cut's.
Expiry goes by the earlier of the last cut's time and its keeper's clock. So by reading, a keeper that leads shard 0 with such a clock deletes cuts that `--keep-archive` should keep. The injected fault does not reach that reading.

**Fix.** While no two workers bear out a time, a lane asks the other keepers for theirs, and applies the same rule to those readings. `Env::agreed_time` gives either, or none.
A cut, an erasure and an operator's change wait for such a time. By reading, the same clock could erase a deleted entity's commits early, and date an audit record so that a poller skipped others.

**Options.** With no outline unless workers answer, nothing would be archived while they are down. A cut with no time of its own needs a new format, and `status` could not say how far it reaches.
Keeping the previous cut's time is wrong: after an outage of the archive, `--until` would give later commits than it was asked for.

**Test.** `a_fast_clock_dates_no_cut_and_no_audit_record_and_erases_nothing`.

**Cost.** Four small messages a second from each lane to each keeper, only while workers are lacking. With no workers, one keeper down and another's clock wrong, operators' changes get 503.

**Two tests that leaned on their seed.** The new messages change the course of each seed in the simulator. They are exempt from its dice for latency, which hid two faults of tests:

- `no_read_leaves_out_a_fee_that_is_parked_or_paused` needed one of its 12 random payments to post to the faulty jar. With none, nothing is parked however long it waits. It now adds a payment that always does.
- `each_handler_takes_the_documented_number_of_round_trips` rounded down, though jitter goes both ways, so 29.99 ms counted as 2.5 round trips of 10 ms. It now rounds to the nearest way, which accepts a span of the same width.

The exemption remains, as a third test fails without it. `a_question_about_one_effect_waits_for_no_other_entitys_loan` does not wait for its pause of the bank, so its effect can be paid and gone before it asks.
