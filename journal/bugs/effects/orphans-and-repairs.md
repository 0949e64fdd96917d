# An orphan's entity was freed too early, or never told the outcome

Models that tested release 0.3 found three faults, all on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two operators settled one paid orphan with different notes, and the money was spent again. | A new note was the order to free the entity. The repair stayed queued. | Only `--close` frees it, and that calls the repair off. A repair that declines no longer frees it either. |
| A paused repair handler ran. | The path that picks a repair never asked about pauses. | It keeps its place at the front of the queue until the resume. |
| An orphan that was settled before its repair committed was only ever told `Unknown`. | The repair's input was fixed when it was posted, and nothing followed its commit. | The outcome handler is then told the settlement. |

Posting the repair again with the new finding was rejected: the first may be running, or may have made inline effects.

An entity whose repair keeps declining now stays held until an operator closes the effect.

Tests: the `orphan` and `owed` rows in `crates/shard/src/effects/tests/stages.rs`, and `a_run_keeps_each_senders_order_and_shares_itself_between_calls_and_sends`.
