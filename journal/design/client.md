# The client, and the HTTP API on top of it

Every figure here comes from the shared 32-core host at a load average of 50 to 113, with release
builds without LTO. Rates and latencies there say little, and CPU times are probably too high.

## Shape

The client must add little to each call, and a paused keeper must not hold it up. Its logic is a pure
core behind one lock. The caller's thread encodes into the link's queue, and the link's reader finishes
calls, so a call passes through no channel and no third task. An actor with a queue was not built: it
adds two hand-offs to each call.

The HTTP API has only that client. It costs one more hop, even when the keeper that got the request
leads the shard. In return, HTTP answers pass the same proof check, and routing and resending exist once.

| Measured | Method | Result | Aim |
| --- | --- | --- | --- |
| Client | `examples/pipeline.rs`, one thread, 1.5 million deposits, one run | 173,000 a second; 3.9 µs user and 1.1 µs system a call, building the request included | 300,000 and 2 µs |
| HTTP threads | `wrk`, 900 connections to one keeper, six runs of 4 s | 28,000 to 40,000 a second; 22 to 23 µs user and 17 to 20 µs system a request | 120,000 |

Both aims are missed on that host. Both profiles are flat: the largest user-space item was 2% for HTTP,
and `memmove` at 10% for the client. At 40 µs a request, 120,000 a second needs about five cores.

## Memory for each waiting request

An open-loop run at 120,000 a second over HTTP fell to 80,000, with 20% of the HTTP threads' time in the
allocator and in clearing fresh pages. HTTP/1.1 needs a connection for each waiting request, so late
answers make more connections, whose memory makes answers later still.

While a request runs, hyper reads ahead to notice a hang-up. The request's headers still hold the first
read buffer, so that takes a second one. An invocation cannot be withdrawn, so noticing gains nothing.

| | Resident memory a waiting request (8,000 of them, quorum paused) | CPU a request, three runs each |
| --- | --- | --- |
| hyper's default | 40.7 KB | 40 to 41 µs |
| `half_close(true)`, kept | 30.7 KB | 39 to 43 µs |

I had expected it to save CPU too, and in a closed loop it does not. Our own futures are under 3 KB of
the rest. HTTP/2 would remove the connection for each request, and has not been tried.

## Resending

Resending on every announcement of a leader was rejected on paper. A silent call makes the client ask
all three replicas who leads, and each answer would send the shard's calls again. So calls move only on
a new term, or when the leader itself speaks and had turned them away. A leadership that its own keeper
has denied is ignored when followers repeat it.

The first version resent any call after 0.5 s of silence (up to 0ec2c19). Under overload, twice as many
calls ended as "not known" as were refused. The likely chain: a refusal waited longer than 0.5 s in the
sockets, the call was sent again, and then "nothing started" could no longer be said. Now a call is not
resent while its keeper is still answering earlier calls (0849970).

| `--mix hot --rate 200000 --seconds 2`, alternated | Refused | Not known |
| --- | --- | --- |
| Resend after silence | 149,000 and 443,000 | 405,000 and 78,000 |
| Not while the keeper makes progress | 494,000 and 307,000 | 46,000 and 194,000 |

That comparison is inconclusive: the host's noise is larger than the difference, and a keeper that gets
no CPU for 0.5 s still causes resends. The rule stays because a test on the virtual clock shows it
turning such a queue's doubts into refusals, and it delays no resend to a silent keeper.

## How long to wait for a silent node

A status cannot tell a paused node from a slow one, and must answer promptly. At 0.6 s, a test saw a
healthy keeper reported as unreachable. With every node up, the slowest of 300 fault listings took 0.5 s,
because each relays over a fresh TLS handshake. The waits are now 1 s for a status and 1.8 s for fault
commands.
