# An idle keeper whose disk had hung passed for sound

The model that fixed [keepers that are out of order](keepers-out-of-order.md) found it by reading, and the simulator showed it. The keeper passed `/healthz`, `safe-to-stop` counted on it, and its idle lanes kept their votes.

**Cause.** A disk was judged only by the writes that waited for it, and an idle shard makes none.

**Fix.** A lane that has synced nothing else for a second asks for a ticket with no writes. The log then repeats its floor record and syncs, so the format is unchanged. A probe that waits for 3 s counts as a write that does.
A full disk is not probed, and a probe's time does not count towards a slow disk, so it moves no leader off a disk that works.

**Rejected.** Syncing a file of its own, which would miss a stuck log writer, and which neither the simulator nor `slow_disk` would reach. Probing only when asked, which would leave the votes in place.

**Cost.** An idle keeper syncs its log about once a second, or up to once for each lane. A hang still takes up to 5 s to show.

**Tests.** `an_idle_keeper_whose_disk_has_hung_is_not_ready` and `an_idle_keeper_is_ready_again_once_its_disk_goes_on` in `testing/sim/tests/cases/unfit_keepers.rs`, and
`a_ticket_for_no_writes_waits_for_a_sync_too_and_changes_no_log` in `crates/storage/src/tests/log.rs`.
