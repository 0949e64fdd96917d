# A request that had got 200 got 202 when it was repeated

**Found by** a model that tested release 0.3.

**How it showed.** Two of five keepers were killed, so that the payer's shard failed over and the payee's had no leader. Transfers that had got 200 then got 202 with `sends: pending`, which says that the credit may still bounce.

**Cause.** A 200 is made from the receiver's receipt, which the sender logs up to 50 ms later. Its next leader knows only the log, and the client gave "I cannot find out" as 202.

**Fix.** The leader marks the outcome of a repeat as such. The client then says `pending` only once the leader has asked a receiver, after the repeat arrived, and heard that a send is still queued. Otherwise it says that the cluster is unavailable. The call that made the commit needs no such word, as no 200 can have come before it.

| Option | Why not |
| --- | --- |
| Log the receipt before the 200 | It adds a round of replication to every transfer. |
| Redefine 202 as "not known to have committed" | A caller's record would still go back from paid to pending. |

**What is left.** The receiver's word is its leader's, and has no proof. A leader that is deposed and does not know it yet could confirm a send that its successor has committed. The repeat then gets 202 only if the successor's receipt does not arrive within the wait either. [A later fix](../keepers/deposed-leader-says-overload.md) closed that.

**Cost.** While the payee's shard is down or has not taken the send, a repeat, recall or cancellation gets 503 after its whole wait, where it got the commit with 202. An inquiry that finds queued sends gets an answer.

**Test.** `a_repeat_says_pending_only_of_a_send_that_was_seen_unfinished_during_it` in `crates/client/tests/calls.rs`. `neither_a_pending_nor_a_bounced_send_looks_like_success` shows that a queued send still gives 202.
