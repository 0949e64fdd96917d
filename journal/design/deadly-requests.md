# Containing a request that takes down its workers

A lost probe no longer fails a request: see [rejections.md](rejections.md).

## The problem

A request that aborts its worker takes 3 with each crew, so five careless retries empty a pool of 15,
and `twinrun dev` restarts nothing. Yet from the keeper, a crew that a request killed looks the same
as one that somebody unplugged, and the request shares its dispatch with up to 127 innocent ones.
Failing one of those is a wrong answer to a payment.

## Options

| Option | Workers lost, of 15 | Built |
| --- | --- | --- |
| Halve the batch until one request is left | all: 3 for each of 7 halvings | no |
| Run each suspect alone on a crew, and fail it at the second loss | 9 | no |
| Probe each suspect on one worker, and fail it after 2 lost probes | 5 | 80dd2f5 |
| The same, after 3 | 6 | chosen, 15d0e07 |

A probe costs nothing new: it is an attempt that starts with its lead alone, and gets the rest of its
crew the way that any attempt gets spares. For the same reason a spare is never sent until some copy
has finished the dispatch. Sending one as soon as a link breaks would feed the request more workers.

## Why two probes were not enough

Two lost probes looked like proof, as an innocent probe is in danger for a fraction of a millisecond.
But the losses are not independent. When a crew dies, every lane that had work on it probes at the
same moment, so the deadly probe is likely to take innocent ones with it. Those then cool off for the
same 250 ms, and pick from the same 11 workers again: about one time in 11 they would meet twice.

This was found by reasoning, and the first meeting then showed on a real cluster: in
`twinrun bench --scenario request-aborts --rate 3000`, one second had a longest wait of 930 ms, which
fits an innocent request's cool-off and nothing else in that run. Now a first lost probe counts half,
a third is needed, and each request adds up to a second of its own to the cool-off. The tests' bound
on lost workers went from 5 to 6 with this change of design.

## Hangs

A hung worker cannot be told from a paused one for 5 s, so three probes took 18 s on the real cluster.
On two starved cores leaders changed faster than that, each new one started the count again, and the
request never ended. A worker's watchdog knows which request held its thread, so it now says so to
every lane, and a crew's worth of such reports fails the request (86536ed). An abort leaves nobody to
tell, so its count is still lost with its leader.

## What a hang costs the others

`request-hangs` at 84,000 a second gave 75 other requests a 429, and one second a p99 of 514 ms. A wholly silent
crew was waited for for 500 ms, and any hot entity in its dispatch stood still meanwhile. The simulator shows the same with
`twinrun-sim --time hang --calls 3000 --seed N`. These are the longest waits of an innocent call, over seeds 1 to 100:

| Step | Median at round trips of 0.2 and 1.5 ms | Seeds with a wait of 4 s or more |
| --- | --- | --- |
| Before | 508 and 519 ms | 2 and 1 |
| A crew gets 40 ms, and one entity's steps share a probe | 48 and 59 ms | 0 and 4 |
| An effect's account is no sign of life, and a prelude that survives its probe is cleared | 47 and 56 ms | 7 and 4 |
| A ping goes ahead of each probe | 47 and 56 ms, and at most 66 and 77 | 0 and 0 |

The hang held 4 workers in each run that was looked at, before and after: its crew and one probe.

On the real cluster the scenario was run three times, with no error in any. The longest wait in the second of the hang was 81 ms in one,
and at most 56 ms in another. The remaining run had a p99 of 110 to 440 ms for six seconds, from the second before the hang. Its cause is
not known, and the host was shared.

A short wait alone would have every handler that computes for 50 ms run twice. A budget would still do that to a
quiet cluster's every call, so each silent crew doubles the wait instead: 50 handlers of 200 ms cost 3 setbacks.

Two things were not foreseen. A hung worker's effects thread goes on sending accounts, each of which began its silence
again. And a second lane often has a dispatch on the very same crew. Both then probe at the same moment, and
an innocent probe that lands behind the deadly one waited until the worker counted as lost. The accounts had been hiding
that, by spreading the lanes out in time. A random delay would only have made it rarer, and a second probe for every silent one
would cost a fifth worker. So a worker now answers a ping before it starts what came behind it, and a probe
whose ping ahead goes unanswered was not the cause.
