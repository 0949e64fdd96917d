# A backup kept a policy that had been withdrawn

A model that tested release 0.3 cut one keeper off, withdrew the declaration that the bank deduplicates, and took backups through that keeper. A restored cluster then still had the declaration.

The manifest took its policies from the view of whichever keeper answered first.

Every shard now [logs each confirmed change](../interfaces/stale-policy.md), so the cut holds it. The manifest takes the newest of the view's policies and the shards'. Asking the directory
was rejected, as no backup could then be taken while it is down. The fix adds no request. With it, none of 10 such backups had the declaration.

Test: `a_backup_has_the_policies_that_shards_have_logged_however_old_the_view_is` in `crates/twinrun/tests/backup/effects.rs`.
