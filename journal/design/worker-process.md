# The worker process

## Sending an HTTP request at most once

The problem: a worker tells the cluster "unsent" or "fenced", and money moves on that word. We read
hyper 1.13 and hyper-util 0.1.23 to see what a client can honestly say.

| Option | What the source shows | Verdict |
| --- | --- | --- |
| hyper-util's pooled client | It retries on a reused connection by default, but only a request that hyper hands back unstarted, which is safe. We had guessed worse. Each connection runs on a task of its own, so dropping the caller's future does not stop the writing at that moment. | Cannot be fenced. |
| The same, with retries off | As above, and a connection that closed while idle now gives an error that hides whether the request was started. | More unknowns, for nothing. |
| hyper's connections, polled by the caller | `try_send_request` returns the request if it was never taken from the queue. The dispatcher reads before it writes, so it sees an earlier close first. | Chosen. It costs a pool of 60 lines. |

Closing a socket does not stop the kernel from delivering what it has queued, so connections are
reset. The one race that is left is a server closing an idle connection as a request crosses it. No
client can resolve that, so effects avoid connections that have been idle for a second.

These options were compared by reading, and only the last was built.

## A handler that never returns

Rust cannot kill a thread. Options, again compared on paper:

| Option | Why not |
| --- | --- |
| Abandon the thread and start another | It burns a core for ever, and holds its memory. |
| A process for each handler | A hand-off for each dispatch, on the hottest path. |
| Exit, and let a supervisor restart | Open effects become unknown, and a local cluster has no supervisor. |
| An address-space limit for memory | It counts what the allocator reserves, and ends in an abort. |

Chosen: a watchdog on the main thread, which drains and then executes the program again. That only
saves outcomes if effects do not share a thread with handlers, so they got their own, at the price of
one hand-off for each effect. Lookups stay with their handlers. The hung thread's sockets are shut
down from outside, so that keepers dial a fresh thread and can ask after their claims.

The first version restarted as soon as it had no open effect and no unforgotten account. Under inline
payouts on a real cluster, one hanging request then left 5 of 5,286 payouts unknown. A worker cannot
know of a claim that sits unread in the hung thread's socket, or that is still being committed, and
the next process may not speak for it. So a draining worker now stays until leaders have had time to
ask: 1 s, or 3 s after a hang.

## Counting lookups

Our first check of "one lookup per attempt" took the attempts to be the commits plus the `abandoned`
counter. On a loaded machine it failed with 10,003 to 10,006 lookups for 10,000 commits, and in
the runs where we looked there had been an election: a new leader also begins new attempts. The
lookup now carries a random draw, which names its attempt, and the service checks that none repeats.
One draw in 10,186 then did repeat, on starved cores. From reading the leader, a turn that is begun
again keeps its prelude's seed, so the name now includes the turn's clock reading too.

## Naming the request that hangs

Held to 2 cores of an overloaded machine, the same test never ended, in 2 runs of 2. Leaders changed
every few seconds, and what a lane has learned about a request stays in that lane. Each new leader
gave the request a fresh crew, and all 12 workers hung within 7 s, again and again.

The watchdog knows which request holds the thread, so a draining worker now names it in its pongs.
Every lane hears them, and gives the request up once a crew's worth of machines have named it. We
rejected having the restarted worker fail that request by itself: against a copy that commits, that
would be a divergence, and a strike for a machine that was only slow.
