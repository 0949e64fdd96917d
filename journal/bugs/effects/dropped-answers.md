# Sound workers threw away the bank's answers

Models that tested release 0.3 saw payouts end `unknown` although the bank had answered and no process had crashed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| All workers were stopped while the bank took 10 s to answer. | A report was logged only with a time that two workers bore out, and only the sender was left. | `Item::UndatedReport` needs no time. |
| A worker was stopped while the keepers were away for 12 s. | It waited only 6 s for its last reports. | It waits with no limit while it has an answer that no shard has committed. |
| 1,300 answers of 250,000 bytes came while the keepers restarted. | A worker kept 64 MiB of answers, and dropped the oldest. | It keeps them all, and hands back new claims while it is over that size. |

Reserving 256 KiB for each open claim was rejected, as it would allow only 256 open effects on a worker.

A worker that can reach no keeper needs a second signal to stop, and then logs the keys that it loses. An undated report leaves its row's time as it was, so an
invocation that it resumes reads the time of the effect's last dated step. Answers to claims that are already open can take a worker past 64 MiB.

Tests: `no_answer_is_dropped_before_it_is_committed_and_a_full_worker_takes_no_claims` in `testing/handlers/tests/claims.rs`, `a_report_needs_no_time_but_it_needs_its_seal`
in `crates/shard/src/effects/tests/stages.rs`, and `a_stopping_worker_keeps_an_answer_until_a_keeper_takes_it` in `crates/twinrun/tests/worker`.
