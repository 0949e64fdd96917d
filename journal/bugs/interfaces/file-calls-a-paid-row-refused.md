# `invoke --file` calls a paid row refused, or never gets through a sound file

**Found by** an independent tester (a model).

**How it showed.** A row's payout was slow, and the token was withdrawn before its repeat. The row was listed as `refused`, with exit 6, although the bank had paid.
With `--in-order`, no run got past a deleted entity's row. A file of 1,100 rows of 80 KB stopped at the same row each time.

**Cause.** The command reported only a row's last try, had its own list of final answers, and took the client's instant `Overloaded` for a silent cluster.

**Fix.** `Error::is_final` says which answers are final, and `Error::after` lets only a better-informed answer replace an open one. The command stops by the time since the cluster's last answer.

**Tests.** `a_row_that_has_committed_is_not_called_refused_when_its_repeat_is` and `a_file_gets_past_a_deleted_entity_and_more_rows_than_a_client_keeps_open`.

**Cost.** A repeated row waits 50 ms first.
