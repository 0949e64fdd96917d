# Repeats of a key with many bounced sends stalled its shard

**Found by** a model that tested the HTTP API on real processes.

**How it showed.** One invocation had 1,000 sends that bounced with reasons of 1,000 bytes. 600 recalls of its key at once stalled the shard for 10 s, caused elections, and took a keeper from 280 MB to over 1.7 GB.

**Cause.** Open questions are bounded by the size of their answers, and a recall counted only its conclusion's row. The bounces lie in other rows.

**Fix.** Recalls, repeats and cancellations count those rows too.

**Cost.** The leader decodes the conclusion once more for each of them, and looks up one row for each of its sends. That was not timed.

**What is left.** Repeats that already wait when the sends bounce are answered without being counted. 600 of them caused two elections and a stall of 1.5 s. That has no test.

**Test.** `a_recall_is_charged_for_a_bounce_of_each_send_before_any_has_bounced` in `crates/shard/src/tests/sends.rs`.

**Still open** in 0.5. Repeats that wait are now counted by the size of their answers too, and are logged as there is room. In five runs of 600 on a debug build and four cores of a busy host, a deposit to the payer still waited for 0.5 to 1.1 s, and three runs had one new leader. In the two of those whose logs were read, the leader had found its own round trips slow, and handed over. Every repeat got its 424.
