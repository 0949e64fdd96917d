# The steps of a restore missed the payouts that a withholding freed

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two timers of one entity each paid inline. After a restore, the first held the entity, so the operator saw and withheld only that. The second became pending afterwards, and was paid again.

**Cause.** The manual had the operator compare the pending effects only once.

**Fix.** The steps now repeat until neither list has anything new, and say what to do about inline effects that still hide work. The program is unchanged: it sends nothing before the services are resumed.
Marking the waiting work as a rerun was not built. An operator would then make by hand every payout in the queue that the old cluster had not reached.

**Test.** None in the project, as only the manual changed.

Another tester found that a refused payout hides its outcome handler's fallback in the same way. The steps now withhold whatever the service has received.

**Open.** Only the steps guard against both. A fix in the program would mark a backup's queued sends and timers as reruns. It was not tried, and has no test.
