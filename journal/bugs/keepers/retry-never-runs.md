# `sends retry` said that it was done, and the send never ran

Models that tested release 0.3 found two causes.

- A worker that a send has crashed names it in every pong after its restart. The retry was failed on those old reports, without a run. The leader now pardons the send when it opens
  it under an operator's retry: the scheduler forgets the reports, and ignores those of the processes that are up. A new crash brings a new process, whose report counts.
- After a split, the parent had the record of an earlier retry, and answered "done" for a send that had moved. Only a bounce or a discard now counts as done by its record.

Letting workers stop repeating an incident after a minute was rejected. A retry within that minute would still do nothing, and a new leader would know less.

A retry of a send that is still deadly costs a crew's worth of restarts. Repeating a retry after the send has committed answers "not found".

Tests: `a_pardoned_request_runs_until_new_processes_name_it` in the scheduler, and `the_record_of_a_retry_does_not_answer_for_a_send_that_has_left` in `crates/shard/src/tests/sends.rs`.
