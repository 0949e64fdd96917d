# The simulated operator did not run `recover` where `status` said to

**Found by** the simulator at 4ea81a044: seed 1004000234 of `--copied-disks`, and seed 1004000762 of `--lost-split --spare`.

**How it showed.** A split's child never had a leader again. Its two voters had restarted together, and the third keeper was on a disk from before the child's charter.

**Cause.** That is [the known stop](replaced-keepers-confirm-writes.md) beside a keeper with no log, and `status` said so. The simulated operator first checks that the disk really has none, and took the rows that the split had copied for one.

**Fix.** It now asks whether the disk has an entry or a store. It still needs the advice of `status`, and a fault that explains the missing log. The audit still lets no loss pass. The product is unchanged, so this costs nothing.

**Test.** `two_voters_are_recovered_beside_a_disk_that_has_only_a_splits_rows` runs the first seed.
