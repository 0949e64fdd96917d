# A cut or oversize answer lost its status and `Retry-After`

A model found it by reading. A 429 with `Retry-After` whose body was cut counted as a broken connection, so the effect was sent again after 100 ms and the pace stayed. A 503 with a very large error
page was never sent again, and a cut 202 was. The worker dropped the head when reading the body failed.

The worker now derives the setback from the head, by the rules for a whole answer, and the leader's pace follows it. The status is in the effect's detail. Such an answer is still never judged, so this
decides only when a service that deduplicates is tried again.

The setback travels in the text of `Failure::Unknown`, as `unreadable` already did. A new variant was rejected, as it would break programs that match on `Failure`.

Test: `a_cut_or_oversize_answer_keeps_its_status_and_its_pause` in `crates/sdk/src/service/http/connection.rs`.
