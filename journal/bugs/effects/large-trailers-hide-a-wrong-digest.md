# Over HTTP/2, large trailers hid a wrong digest

**Found by** an independent tester (a model), with a mock service.

**How it showed.** A lookup believed an answer whose wrong `Content-Digest` came after 66 KB of other trailers.

**Cause.** h2 0.4.21 drops every field from the one that passes its limit on size. It then fails a head, but `recv_trailers` hands on what is left.

**Fix.** An answer that has trailers and no digest is not believed over HTTP/2. That lookup and all later ones go over HTTP/1.1, as after a malformed answer.

**Also considered.** Measuring what is left shows nothing, as one large first field leaves no trailer at all. A higher limit only moves the hole.

**Cost.** A service that sends other trailers and no digest loses HTTP/2, and is asked the lookups that were open a second time. If an answer has two digests, the second can still be lost, and only the first is checked.

**Test.** `an_answer_whose_trailers_may_have_lost_their_digest_is_not_believed` in `crates/sdk/tests/http2_lookups.rs`.
