# A follower that never lagged found its cursor expired

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `--keep-history 10s`, a follower of a type that had no commits ran for 20 s, and restarted. Its last cursor got `CursorExpired`.

**Cause.** The Python and TypeScript clients and `twinrun changes` kept the cursors of empty pages to themselves.

**Fix.** Once the caller has a cursor, an empty page whose cursor has moved is handed on. The command writes it as a line with only a `cursor`.
A page that gets no further now gives its cursor back unchanged, so an idle feed hands on nothing.

**Also considered.** The keepers cannot excuse the old cursor, as they do not know which types the expired commits had.

**Cost.** Readers get more pages. One that assumes a commit on every page or line must be changed, as `deploy/warehouse.py` was.
A saved cursor is still as old as one wait for news, which is a minute on the command line.

**Tests.** "A reader of a quiet type" in each client's tests, and in `crates/twinrun/tests/api/history.rs`.
