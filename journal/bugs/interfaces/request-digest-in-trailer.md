# A damaged request ran if its digest was a trailer

A model that tested the HTTP API sent a chunked deposit of 90 with the digest of a deposit of 10 in its trailer, and got 200. The keeper dropped trailers as it read a body.

A `Content-Digest` in a trailer is now checked like one in a header. Refusing it was rejected, because RFC 9530 lets a caller that streams send it there. Twinrun's own
digests cover headers and are refused as trailers, so that none is ignored. A request without trailers pays three lookups in an empty map.

Test: `a_digest_in_a_trailer_is_checked` in `crates/twinrun/tests/api/digests.rs`.
