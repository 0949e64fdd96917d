# A slow handler started again at every hiccup, and might never end

The simulator found this as soon as a model gave its random runs handlers that take up to 58 s. With every fault over, 16 of 500 seeds had a call or a send
that had not ended after 300 s. Its entity served nothing meanwhile. A model that tested on real processes found the same with a round trip of over 20 ms to the workers,
or 1% of packets lost.

## Cause

A keeper pings a worker that owes it work every 100 ms, and gave the work up once a ping went unanswered for 20 ms, or for four times the jitter limit.
That suits a handler of a few milliseconds. One of 58 s meets 580 pings, so one late pong in a few hundred nearly always ends it.

The request was then probed. A probe is not given up for such a silence, but a slow one ends too late for a crew to join it. So the request started afresh on a
whole crew, and met the next late pong.

## Fix

The silence that ends an attempt now grows with the attempt's age: an eighth of it, up to the 1 s after which a worker counts as down. The risk of a false alarm then lies
almost wholly in the first second, where starting again is cheap.

That does not help where every pong is late. So a request that has survived a probe is given the whole second from the start of its next attempt.
Doubling the patience for all work was rejected: each doubling would cost a slow handler a whole run, and would lapse during the next.

## Cost

If a worker loses power under a handler that has run for over 160 ms, that handler starts again up to 1 s later than before. So does one that has been probed. A worker that is killed closes its link, and is noticed as soon as ever.

## Tests

`a_slow_handler_outlasts_workers_that_hiccup`, `a_slow_handler_ends_although_every_pong_is_late`, and the errands `Dawdle` and `Delegate` in the simulator's random runs.
