# A damaged answer was believed if its digest was a trailer

A model that tested release 0.3 had a service send the digest of `{"score":95}` as a trailer, after a body of `{"score":15}`. The ledger authorized the payment.

The HTTP service kept an answer's body and dropped its trailers. It now adds a trailer's `Content-Digest` to the headers on the tape, where every copy checks it.
Keeping all trailers was rejected, as HTTP forbids treating them as headers in general. The cost is that one field on the tape.

Test: `a_digest_in_a_trailer_is_checked` in `crates/sdk/tests/http_service.rs`.
