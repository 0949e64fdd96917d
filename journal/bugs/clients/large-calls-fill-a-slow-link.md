# Large calls from Python or TypeScript fill a slow link with their own repeats

**Found by** a model that tested the clients on real processes, over a link that the kernel shaped.

**How it showed.** Of 150 calls of 100 KB at once over 10 Mbit/s, 10 to 17 committed within 30 s. Sent once each by plain HTTP, all did in 13 s. No answer was wrong.

**Cause.** A keeper that is still receiving a body is silent, so after 0.2 s the call is uploaded to the other keepers too.

**Open.** The kernel takes such a body at once, so the client cannot tell a slow link from a paused keeper without asking it what was acknowledged, which Node.js cannot. A wait that grows with the bytes
in flight would break the promise that a paused keeper is passed within 2 s. A limit on those bytes would let a few large calls that wait for a bank hold up all others.

Two cures were tried in Python, with 150 calls of 100 KB and a timeout of 30 s. Each figure is one run, except that the scout ran three times on the slow link.

| | Committed over 10 Mbit/s | Committed with the first keeper paused, and a bank that takes 2 s |
| --- | --- | --- |
| Today | 3 | 150, in 2.4 s |
| At most four large hedges at once | 150, in 13 s | 56 |
| One hedge scouts, and the rest follow if it is answered within 1 s | 150, in 13 s | 150, in 2.5 s |

The scout is the more promising, but it was not kept. It too gives up the bound of 2 s whenever a scout is slow for another reason, such as a busy client, and the calls then stay with a paused keeper.
TypeScript would also need to stop giving up an attempt after 5 s.

**Test.** `test_a_large_call_is_not_sent_again_while_a_slow_link_still_carries_it` is expected to fail.

**Closed** by [batches](../../design/batches.md). A keeper confirms each batch's receipt, and a client keeps the rest of its calls until then. All 150 commit in 12.4 s, and 15.5 MB cross the link for 15 MB of calls.
A large call that is alone is still hedged. `test_large_calls_are_not_sent_again_while_a_slow_link_still_carries_them` replaces the test.
