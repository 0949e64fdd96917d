# A new leader tried all parked sends at once

A model that tested the system parked 500,000 sends in one shard, and paused its leader for 0.5 s. Five sound transfers got 200 in the next 30 s, where 288 did with nothing parked.

**Cause.** The pause of a parked send is kept only in its leader's memory. A new leader tried every one after 0.25 s, and again after 0.5 s, 1 s and so on, in one line with the sends that callers wait for.
It also logged a line for each as it read them, and it takes no batch until it has read them all.

**Fix.** A new leader tries the parked sends 250 µs apart, and closer only if they would not all fit in 60 s. Each one's next pause grows from that first wait.
Moving them to the line of background sends would only have held up timers and refunds instead. It logs only those of the last portion that it reads, and any other when it is parked again.

**Cost.** After a change of leader, a parked send waits 1 s longer for each 4,000 that are found before it, and at most 60 s. `sends retry` does not wait.

**Still open.** Each leader begins with the same rows, so the last of many are tried only once one leader lasts long enough. A model that tested the fix paused the leader every 15 s beside 150,000 parked sends, and up to 18 of 30 had not run 98 s
after their cause ended. Before the fix all ran within 24 s, but a change of leader stopped transfers. Beginning at a random row needs their number first, and was not built.
`known_issue_parked_sends_are_tried_within_a_minute_although_leaders_change` is expected to fail.
Sends that are parked in great numbers at one time still start with short pauses, and slow the shard's other sends until those have grown.

**Test.** `many_parked_sends_are_tried_a_few_at_a_time_and_all_within_a_minute`, in the keeper's `leader::tests`. The time that the lines took shows only on real processes, and has no test.

**Closed** in 0.5. Beyond the first 1,000, the times go by the clock and not from the election, so each leader goes on at another row. The test is now `parked_sends_are_tried_within_a_minute_although_leaders_change`.
