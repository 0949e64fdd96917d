# One reset upload, or a takeover, began a whole base again

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 130 MB of rows, the store reset the connection of every 12th upload. The first base never ended, so no payout went out. Later bases failed with no alert, so nothing expired.
A cut that stalled for 5 s every 12 s did the same to a base that needed 20 s.

**Cause.** The library repeats a conditional upload after a 500, but not after a broken connection, and one failed part failed the base. A keeper also dropped its base as soon as another added a cut.

**Fix.** One upload of a base, or of a sorted span of history, is repeated for up to 5 minutes. The limit is there because an open base keeps the keepers from freeing files.

A keeper that is passed over keeps its base, and tries for the next cuts too, since only it can name that base. Each cut says which base its archiver is copying, and the keeper with the younger one drops it.
A base is still dropped at a gap, at a unanimous election, or when another is complete.

A base that is older than twice its period and a minute raises `ArchiveBehind`. That needs no count of failures, which a takeover would lose, and it also covers a rate that is too low.

| Option | Why not |
| --- | --- |
| The new archiver goes on with the parts that are there | The rows come from snapshots that keepers drop after 10 s of silence, and their checks are in the first keeper's memory. |
| The new archiver waits before it begins a base | It cannot know for how long, and after a death all payouts would wait too. |

**Tests.** `a_base_outlasts_failing_uploads_and_a_takeover`, `a_step_outlasts_an_outage_but_not_its_job_or_its_patience` and `a_late_base_is_warned_of_although_cuts_keep_coming`.

**What is left.** A base begins again if its keeper stops, or a keeper that gives it rows. The scrub of the last base begins again at each takeover, and a sort of history if a read fails for 5 s. Neither raises an alert.
