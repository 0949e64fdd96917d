# An answer with a body under 256 KiB was thrown away

A model that tested real processes had a bank answer 200 with a body of 262,100 bytes. The payout became `unknown`, as "over 262144 bytes".

The connection applied the limit to the body. The worker then applied it again to the encoded answer, headers included. An HTTP answer may now have 64 KiB on top of its body, which is what
the connection reads of a head. Raising the limit for every kind of answer was rejected, as the others have no head. The cost is that one answer on a tape can be a quarter larger.

A service's own headers could also include `Content-Length` or `Transfer-Encoding`, which cannot be right for every request. `8e97e64` refused those, and that is brought back.

Tests: `headers_do_not_count_against_the_limit_on_an_answer` and `a_service_s_own_headers_cannot_say_where_a_request_ends`, both in the SDK.
