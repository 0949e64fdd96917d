# A bank that could not accept connections left payouts unknown

One overload of 24 keepers left 13,001 payouts `unknown`, and its reasons were not kept. Three later ones left 7,814, 3,292 and 1,868 listed. Each had the reason "Connection timed out" or "Connection reset by peer",
and each lookup that was answered said that the bank had never seen the payout.

**Cause.** The mock bank has one thread, and was given 16,000 payouts a second. Once it fell behind, each payout opened a connection, and its kernel counted 654,000 overflows of the queue of connections that wait to be accepted.
Linux then drops the last packet of a handshake, although the client is connected. The worker wrote its request, and nothing was acknowledged for 10 s. That proves nothing, as only the acknowledgements may have been lost.

It shows on one host too. With `net.core.somaxconn` at 128 and a bank that is stopped for 2.5 s at a time, 56 payouts were listed, and the kernel counted 56 timeouts. One plain pause of 22 s left none, as a handshake that starts on a full queue never ends.

**Fix.** On a new connection without TLS, an effect's first byte goes ahead, and the rest waits until the kernel has its acknowledgement. One byte is no request, so a failure until then leaves the effect unsent. A TLS handshake already needs the server's answer.

| Rejected | Why |
| --- | --- |
| Call the effect unsent if no byte was acknowledged | The bank may have it all the same. |
| Send an empty line ahead | RFC 9112 forbids it, and a server need not skip it. |
| Hold back the last byte in place of all but the first | A server may act on a request's head. |
| Pace new connections, as for lookups | It would make the overflow rarer, and would slow every bank that takes 100 ms. |
| Give the mock more threads | A real bank's proxy has such a queue too. |

**Cost.** A new connection takes one more round trip, and the server reads its first request in two pieces.

**Measured.** Nine runs with the fix and 12 or 24 keepers had no unknown payout. In seven of them, the bank's queue overflowed 49,000 to 700,000 times.

**What is left.** A bank that has a request and does not answer it in time still leaves it `unknown`, until the late answer comes.

**Test.** `a_connection_that_its_server_never_took_is_provably_unsent` in `crates/sdk/tests/http_service.rs`.
