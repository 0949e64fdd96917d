# `safe-to-stop` took a leader for a voter

A model that tested the operator's tools replaced two keepers' disks in turn, the second once `safe-to-stop` had exited 0. A shard stopped and asked for `recover`.

The first keeper had died as a shard was handed to it. It came back empty, caught up, and won the election while the membership still listed its lost disk. Its status called any leader
well, though `/healthz` rightly failed.

A leader that is not a voter now reports that it is recovering. The cost is that `status` shows no leader for that shard until the promotion.

Test: `an_emptied_keeper_that_leads_does_not_look_well_before_it_votes` in `testing/sim/tests/cases/membership.rs`.
