# Refusing an overload

**The problem.** With a fixed limit of 16,384 open invocations a shard, an overloaded cluster did not
level off: it collapsed. A quarter-size cluster on one 8-core machine was offered 30,000 a second and
committed 13,000 to 17,000, with a median latency of 2 to 7 seconds and most of its cores idle.

Three causes showed in the profile and the error counts.

1. The receiver of sends kept used positions as one list of ranges, decoded and encoded for every
   credit. Dropped offers left gaps, so each credit cost more the further behind the shard was.
2. Seconds of queue do not fit the processor's caches, and fresh memory is dear in a virtual machine.
3. A lane read 512 messages a link each turn. The excess waited in the sockets, where nobody could
   refuse it. Clients took the silence for loss and sent again, and a repeated request can no longer
   be told that it never started. Of 981,000 refusals in one run, 666,000 were 503 and not 429.

| Option | Verdict |
| --- | --- |
| A lower fixed limit | A failover leaves a burst of 150 ms of traffic, which must get in. Not built. |
| Limit the queue to throughput times a target delay | Written and dropped before it was committed: the queue of one held entity looks like a standing queue, and would have shut out all the others. |
| **Shrink the limit while more than an eighth of finished work is late** (`849fd8f`, `9710e58`) | Work that is stuck never finishes, so it does not count. A burst is over before the 400 ms that make an overload. |

Positions became bitmap blocks, whose cost does not depend on the gaps, and lanes read up to 8,192
messages a link. Offered three times its capacity, the cluster then committed 96% of its peak, and every
refusal was a 429 (`scenarios.md`). The price is that a shard whose work is always late, as on a starved
host, holds only 1,024 invocations open.

## The second collapse

At `65dc638` the same scenario kept only 67 to 71% of a higher peak, and one run had 16,434 errors that were
not 429. We suspected the new floor of 1,024, and that was wrong. There were four causes. Each figure is one
run on the development machine.

| Cause | How it showed | Cure |
| --- | --- | --- |
| A leader decodes a request and looks its ID up before it may refuse it, and it serves every read. | Read from the code: two thirds of all requests are refused, and reads triple. | A shard with no room says `Full`. A client then sends it an eighth more than it finishes, and refuses the rest itself (`e90e18b`, `f2ed1ef`). |
| When `risk` fell behind, each waiting lookup opened a connection, and `risk` fell further behind. | p50 of 807 ms in the first second at the peak, and the mocks' memory at 270 MB against 21. | Workers pace new connections (`cdf50f0`). |
| One of `risk`'s two threads had most of the connections. | Preludes took 30 ms for seconds after the overload, while every other stage was quick. | Four threads (`c71b4e8`). |
| Busy leaders took their disks for slow, and handed over. | Eight hand-overs within 100 ms. The calls that were sent again could no longer be told that they never started. | See [the tail](tail-latency.md#stalls). |

With all four, two runs kept 94 and 93% of their peaks, and every error was a 429.

A throttle that reacted to every refusal was considered and not built: callers who retry one stuck entity
would have slowed their calls to all the others. `Full` is said only when no entity has room.

## A quick 429

A 429 should take under 100 ms at p99, counted from when the request was due. It took 99 to 324 ms, and nearly all of
that was the generator sending late: it makes a million requests a second on the cores that the cluster is using.
We took that for a matter of its cost. It was mostly a matter of its turn: its threads ran for 3.4 core-seconds a
second, and waited for 4.4. Every run on the development machine is listed, and none changed the scenario.

| Design | Sent late, p99 ms | p99 of a 429 | Committed, of the peak | Other misses |
| --- | --- | --- | --- | --- |
| At `57fc46a` | 111 | 125 | 94% | |
| Ask `would_refuse` before building a request (`3b1cf46`), and build it with less work | 163 | 260 | 140% of a peak measured too low | Memory grew 27% |
| Nodes at niceness 5 | 76 | 102 | 104% | |
| A core each for four generator threads, and the mocks on two others (`c47369b`, removed in `e699efa`) | 5 | 34 | 93% | None, but `risk` fell behind and one account waited 3.5 s |
| The mocks on any free core (`e699efa`) | 14, 41, 22 | 53, 52, 69 | 98, 102, 110% | Recovery, twice |
| The mocks at niceness 5 too (`55495fd`, removed in `8ac0285`) | 6, 7, 7, 5 | 29, 29, 36, 32 | 99, 103, 99, **87**% | Recovery, twice |
| **The mocks at niceness 3** (`8ac0285`) | 23, 20 | 81, 78 | **82**, 94% | Recovery, twice. p99 was over 20 ms before the flood too |

In the flood the generator now takes 2.8 µs a request, against 3.3. The last two rows cannot be compared: the host
was slowing down through them, until every role's CPU time for an invocation had doubled. Steal was 5% in the last run.
The peak is measured once, before the flood, so a host that slows in between fails the 90%. The last design has not run on a quiet host.

**Open: recovery.** The scenario asks for a p99 within 20 ms in all seconds from the third after the flood. On the quieter host,
four runs of seven had a later second that missed: 23, 42 and 52 ms in the three whose timelines we kept. Two
causes were found, and may not be all.

1. Workers closed the connections that the flood had left, a thousand in one moment, on the thread that runs handlers.
   They now close a few at a time (`b1965d2`).
2. In the one slow second that we traced, all three keepers' syncs took 14 to 18 ms at once, while another program
   wrote to the same disk. [The tail](tail-latency.md#stalls) has more of those.

## The third collapse, and the tail of answered calls

Offered three times its peak, a cluster on one host fell to two thirds of it, and the calls that it did answer took seconds. A study found that calling
work late after 12 ms, and not 50, stops the fall. But on slow separate machines the looser limit already refused work with half the cores idle.
One threshold cannot serve both, so the limit is now tight only while a lane measures that it is full, or hears so from a receiver.

Each figure is one run of 3 or 4 s, on a crowded host whose speed varied by a third between runs. The cluster had 6 shards and 6 workers on 3 or 4 cores,
and was offered three to four times its peak. So it shows a host that is short of cores, which is the hardest case for the tail.

| Design | Committed a second | p99 of answered calls, ms | What it showed |
| --- | --- | --- | --- |
| The old rule, on 3 cores | 26,200 | 2,146 | |
| Late after 12 ms with a floor of 64, whenever the lane works or waits for a core | 15,400 | 4,194 | Small batches cost a starved host 40% of its work. The tail was not the pool's at all |
| The same, once the first line had drained | 15,900 | 91 | |
| A line that is still growing when it closes is refused whole | 18,100 | 213 | That line had held 3.8 s of work, and every answer came from it |
| 12 ms times the lane's slowdown from waiting for a core | 15,900 to 18,100 | 213 to 270 | Preemption within a pass hides most of the wait |
| 50 ms unless the lane itself works all the time, on 4 cores, with a floor of 64 | 27,000 | 176 | |
| **The same with a floor of 256** | 37,100 | 261 | |
| The same with a floor of 1,024 | 39,200 | 766 | |
| The old code, on 4 cores | 41,500 | not measured | |

So a host that is short of cores cannot have both 90% of its peak and 100 ms, and we chose the rate. One shard with a core to itself, whose lane is what is full,
committed 30,900 with a p99 of 69 ms, where the old code committed 32,200. With a floor of 6 ms of its usual work in place of 12, it committed 22,000.

A call that is refused from a line may have been sent again by then, and 12,000 to 19,000 in a run ended as `unavailable` for that reason.
So such a refusal has a reply of its own, after which the client waits for the answer to its other send.

**Not built.** A leader could learn the wait of an empty queue by probing, as BBR does. Leaders that share cores would have to probe at the same moment, or each would
take the others' queues for the network. Shrinking only while throughput holds was dropped too, since a collapse lowers throughput and would then loosen the limit.

**Large states.** A call to a large state now waits in a line while its handler's runs wait for bytes, so the usual rule for lines sheds it. With states of 100 KB
at 6,000 calls a second, the calls that got neither an outcome nor a 429 fell from 71% to none. A weight in the pool of calls was dropped, as one state of 1 MiB would fill that pool.

**Stalls.** One shard took 35,000 calls a second while all workers were paused. After 250 ms, neither the old code nor the new refused a call, in two runs each. After 600 ms, the old
refused 3,400 and 4,700, and the new none and 17,000. The limit falls after a stall, so the line grew while the started calls drained, and was refused whole.
A line is therefore cut only if the shard's whole backlog is growing too.
Two runs after that change refused none and 57,500. In the second of those the median call took 848 ms, and we did not find whether the crowded host was the cause.

**Costly handlers were never shed.** With 500 µs a copy on 6 cores and 10,000 calls a second, calls waited over 500 ms at the workers, were set aside for their age, and so made room for more.
The old code committed 751 a second, refused 10 calls, and left 54,900 with no outcome. Now no call is set aside for its age while the workers are full. One run committed 3,284 a second, and every
other call got 429. Its p99 of answered calls was still 4.6 s, as the floor of 256 calls for each shard is a second of such work, and the first 1,024 are more.

[Queues and stalls](queues-and-stalls.md#one-rule-for-bursts-stalls-and-overloads) has the rule that has since replaced the wait of 400 ms.
