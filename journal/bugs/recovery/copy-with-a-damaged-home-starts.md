# Copies of disks started if their `home` files were damaged

**Found by** an independent tester (a model), by reading.

**How it showed.** On real processes, all three keepers started on copies of their folders with garbage in `home`. They passed `/healthz` within a second, with no operator.

**Cause.** `Whereabouts::find` took a record that could not be read for one that was never made, and so made the present place the home. The mark that `disk copied` leaves was lost in the same way.

**Fix.** A directory whose `home` exists and cannot be read is away. Its peers admit it like any moved disk, or an operator does, and it then records its home again.
A missing file still means "at home", as a restore and releases up to 0.4 leave none. That is [open](copies-that-start-harm-production.md).

**Cost.** No format changes. A sound disk with a damaged `home` waits until all its peers answer, or for `twinrun disk moved`. If its peers admit it, it counts as a replaced disk until it votes again.

**Test.** `a_disk_whose_home_is_damaged_is_admitted_like_a_copy` in `crates/twinrun/tests/deployment/homes.rs`. Without the fix it fails with "the copies serve".
