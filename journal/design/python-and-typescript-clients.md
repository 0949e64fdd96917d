# The Python and TypeScript clients under load

The figures for processor time come from the shared 32-core host at a load average above 20, against a debug cluster. They guided the choices,
and are no rates to publish. `.ci/clients rates` measures those.

## The problem

- On httpx, `AsyncClient` made 519 calls a second with 8 tasks and 65 with 100, and cancelled calls leaked connections until it hung.
- Both clients timed each attempt, and httpx each read. So a pool's queue or a trickling answer outlasted the deadline in Python, and in TypeScript
  no answer could take over 5 s.
- A call asked one keeper at a time, so a paused one cost 5 s.
- A forked Python process shared its parent's sockets. Two reads of an entity had equal digests, so one process took the other's older answer.

## Libraries

| µs of processor time a call, best of three rounds | 64 in flight | 500 in flight |
| --- | --- | --- |
| `http.client`, a thread for each caller | 460 | 723 |
| `Client`: aiohttp on one background loop | 462 | 755 |
| aiohttp | 136 | 293 |
| `AsyncClient`, first version | 202 | 337 |
| `node:http` | 140 | 122 |
| undici's `Pool.request` | 96 | 99 |
| The TypeScript client, on undici's `dispatch` | 95 | 111 |

I expected a hand-over to a background loop to put the blocking client far behind `http.client`. It does not, probably because 64 threads that each
make system calls already pay for a hand-over of the interpreter's lock at each one. So one implementation serves both Python clients. A blocking
library was rejected on paper: it cannot wait for two keepers at once, and bounds only single reads. A pool of our own over httptools would be
quicker than aiohttp, and was not built because it is plumbing.

The first `AsyncClient` reached only 67% of aiohttp at 64 calls, with a flat profile. aiohttp's read timeout sets two timers a call, so the call's own
timer took over that job, and names that need no escaping skip `quote`. One run after both changes gave 267 µs against 235. The host's noise is
as large as that gain, and the two changes were not measured apart.

TypeScript pays for its four digests by using `dispatch`, which builds no stream, and `JSON.parse` for answers with no run of 16 digits.

## When to hedge

| Option | Why not |
| --- | --- |
| Give up the attempt after a short timeout | A handler or an answer that is slower than the timeout would never be heard. |
| Hedge every call after a fixed delay | A cluster whose queues pass that delay gets three times the requests. |
| Hedge when the keeper is silent to *all* calls, and otherwise after 2 s | Chosen. A busy keeper is never silent, and a paused one always is. |

A call goes round the keepers by itself. At first each attempt began from the client's current keeper, which would have sent every retry to the same
dead keeper while an attempt at a paused one stayed open. A random pause that passed the deadline used to end the call: one with 2 s gave up after
0.77 s. The last pause is now cut short.

## Binding answers, and forks

Each attempt has a nonce, which the request's digest covers. Reusing `Idempotency-Key` for that would have needed no change in the keeper, but would
leave two attempts of one invocation alike, and a stale 429 claims that nothing was started.

A forked process gets a new loop and a new pool. It must also never destroy the inherited pool: the child shares the parent's epoll instance, so
closing a transport there would unregister the parent's socket. The child takes a reference that it never gives back.
