# A kill made a sound disk page as damaged

**Found by** a model that tested the core on real processes.

**How it showed.** A keeper was killed just as its log began a new segment. After the restart it logged a damaged header, and `DiskDamaged` told the operator to replace the disk. Nothing was lost.

**Cause.** A segment's file gets its name before its header is written.

**Fix.** The newest segment is deleted with a warning, and no alert, if it is still all zeros, or still has the sound header of the earlier segment whose file it reuses. Any other header is reported as before. A disk that loses all of its newest segment now raises no alert, like one that loses the end of it.

**Test.** `crates/storage/tests/damage_alert.rs`.
