# A backup of over 1,000 shards ran out of open files

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Under the usual soft limit of 1,024 open files, `backup` and `export` failed with "Too many open files".

**Cause.** A backup keeps every shard's file open, and only `restore` raised the limit.

**Fix.** Taking a backup raises it to the hard limit too, and goes on if that fails. At first such a failure ended the backup, as a model that tested the fix showed.

**Test.** `a_low_limit_on_open_files_refuses_no_backup` in `crates/twinrun/tests/backup/refusals.rs`.
