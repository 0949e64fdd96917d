# A burst of sends on a saturated link starts a storm of elections (open)

**Found by** a model that tested the core on real processes, with each keeper's link shaped to 20 Mbit/s.

**How it shows.** On 12 shards, 48,000 timers of 1 KB fall due together. In two runs there were 282 and 453 new leaders, the links carried over 1 GB, and about nine in ten unrelated reads failed. Neither had ended when it was stopped, after 152 and 203 s.
Spread over 100 s, the same timers failed no read. At 100 Mbit/s, 240,000 timers settled in 60 s. Nothing was seen to be lost.

**Cause,** by reading. Each stream between two shards has a window of 1 MiB, and nothing bounds their sum on a link. A stream that hears nothing for up to a second offers its whole window again, while the first copy is still queued.
Acknowledgements wait behind that for over a second, so leaders step down, and each new one offers every window again.

**Why it is open.** The cure is flow control for each link, with a small probe in place of a repeated window. That changes the path of every transfer, and none was built. It has no test.

**In 0.5** links are shared fairly, and a ping replaces the repeated window. Far fewer calls fail, but [elections remain](../../design/budget.md#a-burst-on-a-slow-link).
