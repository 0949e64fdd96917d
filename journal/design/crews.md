# Fewer packets and fewer waits between leaders and crews

Between machines a packet costs about 25 µs at each end, and a round trip 2.7 ms. A cheap handler costs 3 µs. Figures here are from
`twinrun-sim --time mix --round-trip-us 2700`: 20,000 calls a second on 12 workers, in virtual time, where computing is free and
messages share a packet only within 100 µs. It counts waits and bytes well, and packets only roughly.

| Change, by itself | Commit | Before | After |
| --- | --- | --- | --- |
| One clock and seed for a dispatch | 873bc09 | | 33 bytes less for each step and copy, by its encoding |
| Cheap work is packed onto one crew | 09c5b29 | 14.3 packets a call | 13.2 |
| One copy sends the outcomes, and the log holds one sum | b779023 | 3,536 bytes a call | 2,973 |
| A hot entity's next run is sent at once | 4da52d6 | p99 20.8 ms, a transfer's 17.7 | 18.0 and 14.3 |
| The same | | 11.5 packets a call | 13.1 |

## Packing

Choosing the least loaded worker is the worst choice when packets are the cost. But packing always would leave most workers untried, and a
corrupt one unfound. So it starts at 8,000 steps a second, and the packed crew shifts round the ring.

It broke `a_request_that_hangs_costs_the_others_tens_of_milliseconds`, with waits of up to 4 s, in two ways that were not foreseen. Spares were
packed too, so a late copy's three spares were its three stopped neighbours. And one stopped worker now held so many dispatches that they used up
the budget for spares, after which they were served 20 a second. Spares are now scattered, and one for a copy that has stopped is not budgeted.

A keeper's threads share one figure for each worker: how far ahead it is booked. Giving each thread its own workers was rejected on paper, as
threads lead very unequal loads. Choosing at random was too: at 55% busy and 2 ms a batch, queueing theory puts one copy's p99 wait near 7 ms.
The constants for what a step and a batch cost are guesses, and have not been fitted on real machines.

## Attestations by batch

One attestation for a whole batch would save 8 bytes a step from each of two copies, and 8 in the log. It was not built. A replica checks each
turn on the state that the last one wrote, so one void turn would void its batch, and a difference would need a second exchange to find its step.
Summing a turn's three attestations takes 17 of those 25 logged bytes at no such cost.

## Chained runs

The crew keeps the state, and not the leader a guess, because only the crew knows it yet. No spare has it, so a late copy costs the chained runs one
more dispatch. A chain ends at each shift, or every hot entity would in time pin a crew of its own. Chains make more and smaller runs, which is where the
extra packets come from. `MOST_RUNS = 1` turns them off.

## Slow handlers

One thread served each link, so a handler of 50 ms held its batch, the batches behind it and the pings. The cost of a handler can depend on its input, so
the leader cannot keep slow ones apart. The worker now has one queue of runs, and a thread that one run has held for 2 ms no longer counts as working
(dcb1b7f). A run that waits cannot leave its thread, so preludes have a pool of their own.

That first version judged runs by the wall clock. On one crowded host it took a preempted thread for a costly run and woke all 32, and workers went from 82 to
over 180 µs an invocation.
