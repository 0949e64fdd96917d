# Over HTTPS, a client's hedges fed themselves until nothing committed

A model that tested release 0.3 made deposits over HTTPS at a third of the client's rate, and paused each keeper for 1 s. Commits fell to about 0 a second and stayed there,
while the client opened 5,000 connections. Of 3,000 deposits made at once, with no fault, Python committed none in 20 s and TypeScript 1,639.

A call hedged by the time since it was made, so a wait in the client's own queue counted as the keeper's silence. Each hedge needed a connection, and each attempt that lost
closed its own. A handshake costs as much as many calls, so the handshakes made more calls wait.

Both clients now have a queue of their own for each keeper, in front of the HTTP library.

- An attempt leaves it when a connection is idle, or fewer than 16 handshakes are under way. A handshake stops counting after 0.5 s, so that one paused keeper behind a load
  balancer cannot hold all 16.
- A queued attempt is hedged only if its keeper has been silent to all calls. Of a call's queued attempts, only the first to get a connection is sent.
- An attempt that loses may finish, and keeps its connection.
- While a keeper answers and calls queue for it, a slow call is hedged after 5 s and not 2 s.
- Once the oldest queued call has used half its time, the newest goes first. In order of arrival, an overloaded client would send every call too late.
- TypeScript builds one TLS context for a client, and not one for each connection.

We rejected a budget of a few percent of calls for all hedges: when the client's keeper is paused, every open call needs one. We rejected a semaphore round the libraries'
own connecting, because an attempt that waits there does not take a connection that falls idle.

It costs a slower start for a burst, and a losing request is now answered in full. On a 32-core host with a load average of over 300, the 3,000 deposits took 3.8 s and 376
connections in Python, and 4.6 s and 512 in TypeScript. Through the three pauses, the clients held 463 and 503 a second, on 235 and 258 connections.

In four pairs of runs with 64 reads in flight, Python used 216 to 264 µs of CPU a call, against 195 to 251 before. One run of `.ci/clients rates` on the busy host gave 524
against 372. We did not measure TypeScript's cost.

Tests, over HTTPS: `clients/python/tests/test_connections.py` and `clients/typescript/test/connections.test.ts`.

## A client that is offered too much

At 1.5 times its rate in Python and 2.5 times in TypeScript, a client still fell to between 0 and 500 commits a second. Each queued call had a timer that watched its keeper. Once a pass of the event loop took over 0.2 s, every keeper seemed
silent, and each call joined every queue. Collecting garbage among 100,000 open calls took most of the remaining time.

Only 512 calls at a time now queue for their first connection. The others wait in a lobby, with no attempt and one timer. A new call is turned away if, at the lobby's pace, it would still wait at its timeout.

The host had a load average of about 100, so calls were offered, and counted, by the second of the client's own CPU time. The timeout was 15 s. Python can make about 2,300 calls in such a second.

| Client | Offered | Commits at the end of the run |
| --- | --- | --- |
| Python, before | 6,000 | 3 to 43 |
| The lobby alone, with a timeout of 30 s | 6,000 | 235 to 481 |
| Turning calls away after 50 ms | 6,000 | 45 to 218 |
| **Turning them away at once** | 6,000 | 498 to 741 |
| TypeScript, before | 15,000 | 57 |
| **TypeScript, after** | 15,000 | 3,723 to 5,879 |

Python still spends over half of its time in the garbage collector. With that switched off, the lobby alone held 2,300 to 2,900 of 3,500. A refusal that never yields would hang a caller that repeats at once, so the same task's second one waits 50 ms.
A fixed limit on open calls was rejected, as it would refuse a burst that the client can finish in time.

Tests: `clients/python/tests/test_overload.py`, and "a call is turned away if its turn would come too late" in TypeScript.
