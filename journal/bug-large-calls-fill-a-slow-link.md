# Large calls from Python or TypeScript fill a slow link with their own repeats

**Found by** a model that tested the clients on real processes, over a link that the kernel shaped.

**How it showed.** Of 150 calls of 100 KB at once over 10 Mbit/s, 10 to 17 committed within 30 s. Sent once each by plain HTTP, all did in 13 s. No answer was wrong.

**Cause.** A keeper that is still receiving a body is silent, so after 0.2 s the call is uploaded to the other keepers too.

**Open, and not attempted.** The kernel takes such a body at once, so the client cannot tell a slow link from a paused keeper without asking it what was acknowledged, which Node.js cannot. A wait that grows with the bytes
in flight would break the promise that a paused keeper is passed within 2 s. A limit on those bytes would let a few large calls that wait for a bank hold up all others.

**Test.** `test_a_large_call_is_not_sent_again_while_a_slow_link_still_carries_it` is expected to fail.
