# A test could not ask again after a refusal in doubt

**Found by** 1 of 10 runs of `invocations_that_end_with_no_outcome_are_counted_and_explained`, on 2 cores of a loaded host. 67 more runs did not show it.

**Cause.** If the leader changes under a call, its refusal proves nothing about the first send, so the call rightly goes on for all of its 60 s. The tests asked again for 60 s in all, and so never a second time.
A new cluster hands its shards over at about the time of this test's calls, and a starved leader is replaced too. With the leader paused for 0.7 s under the call, 3 of 3 runs failed in this way.

**Fix.** The tests make up to four tries, however long each takes. With that pause, 3 of 3 runs then passed.

The first idea was to expect one refusal in the counter for each try. But a keeper sends a call in doubt again every 2 s, and two tries were counted 32 or 33 times.
So the test allows one more for each election and each 500 ms that the call took. In 15 of 15 runs with no pause, that allowed exactly 1.

A busy host can cause a resend at any time, so that test cannot be narrower. `a_call_that_is_sent_once_and_refused_is_counted_once` demands exactly 1 in the simulator, where nothing is resent.
