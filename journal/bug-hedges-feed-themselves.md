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
against 372. We did not measure TypeScript's cost. A client that is offered more than it can do for a long time still slows down: at 1.5 times its rate in Python and 2.5 times
in TypeScript, it fell to between 0 and 500 commits a second, and it has no limit on open calls.

Tests, over HTTPS: `clients/python/tests/test_connections.py` and `clients/typescript/test/connections.test.ts`.
