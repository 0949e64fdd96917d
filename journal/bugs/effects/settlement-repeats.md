# Running a settlement file again took a conflict off every list

A model that tested release 0.3 settled a stalled payout as not performed from a file. The bank then paid, and the effect became a conflict. Running the same
file again reported "settled", and the payout was paid, refunded and in no list. By reading, a client's own resend of a settlement could do the same.

One order had three meanings, chosen by the stage that it met: settle, close a conflict, and free an orphan's entity. A repeat could meet another stage than the first had.

A settlement now only settles. On an effect that has a settlement it changes nothing. Closing is an order of its own, `--close`, with its own log item and seal.
A closing with the name and note that the effect already has is refused, so its resend cannot close a conflict that came up since.

Refusing only a settlement with the same note was rejected: a second operator, or the next day's file, would still close a conflict that nobody had corrected.
Refusing a repeat was rejected too, as a client would then hear "refused" of a settlement that it had made.

It costs a change to the runbook: scripts that close conflicts need `--close`.

Tests: `a_repeated_order_changes_nothing_whatever_has_happened_since` and `every_event_has_its_result_in_every_stage` in `crates/shard/src/effects/tests/stages.rs`.
