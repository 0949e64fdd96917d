# HTTP/2 lookups against real servers

**The problem.** Lookups move to HTTP/2 by themselves, so a service that worked over HTTP/1.1 must go on working. The tests had used only the `h2` crate's own server.
We ran the service against nginx 1.31 and Node.js 20, and counted each kind of answer by protocol.

| Case | What happened | Rule now |
| --- | --- | --- |
| A header's value ends in a space | Over HTTP/1.1 both servers strip it. Over HTTP/2 nginx kept it, and Node.js dropped the header and answered 200. | Values are trimmed. |
| nginx puts `Upgrade: h2c` in every answer | HTTP/2 forbids that header. Each new connection failed all its lookups: 120 in 4 s. | The lookup is repeated over HTTP/1.1, and the service stays there. A lookup only reads, so a repeat costs less than a failure. |
| A client certificate under TLS 1.3 | The wait for the server's verdict took its settings for a refusal, so HTTP/2 was never used. | The ping is the verdict. |

No lookup failed by `GOAWAY` after each 1,000 requests, a reload, a limit of 4 streams, trailers, early hints, or an answer that came before the request's end.

**Tried and dropped.** Each lookup that times out resets its stream, and Node.js breaks off a connection with many resets. With 2,640 timeouts in 4 s, that failed 8 of 9,088 sound lookups.
Leaving a connection after 100 resets ended those failures, but moved over nine tenths of the lookups to HTTP/1.1, where each timeout costs a handshake. In that run, on busier cores, 21 sound lookups timed out.
