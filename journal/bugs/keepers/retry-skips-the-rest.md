# A repeat of `sends retry A B` never reached B

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Once A had committed, the command exited 4 without ordering B. A script that takes 4 for done, as the changelog advises, left B parked.

**Cause.** The loop over the sends ended at its first error.

**Fix.** It goes on past a send that is not found, and exits 4 after the others have been ordered. Any other error still ends it at once.

**Test.** `a_send_that_stops_its_workers_bounces_or_waits_for_an_operator` in `crates/twinrun/tests/handlers/sends.rs`.
