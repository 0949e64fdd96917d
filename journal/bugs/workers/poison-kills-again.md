# A withheld request killed as many workers again under each new leader

A model that tested release 0.3 set a timer whose handler was killed for its memory, with no report. It cost 10 workers, and was then withheld. Each rolling restart of the keepers cost about 30 more.

Only the lane that had lost the probes knew of them. A new leader ran the parked send at once, on a whole crew.

Each scheduler now tells all others what it withholds, how often it has, and for how much longer. One lane of each keeper repeats what it has heard every 250 ms, so a keeper that restarts learns it again.
A report counts only for the builds that it was made under, and not against a request that an operator has retried.

Logging it was rejected: a call has no row, and a shard's log does not reach the other half of a split. Parking the send until an operator retries it was rejected too, as a run of killed machines
would then stop a sound send for good.

At first it was forgotten if all keepers restarted at once. Each lane now saves what it withholds or has heard of, with the wall time, in `withheld-N`, and reads it back at its start.
That costs one small file for each lane, written only when something is withheld. A keeper that is killed within 250 ms of that may not have saved it. The saving itself has no test on real processes.

A sound request that was withheld by bad luck now waits out its pause under the next leader too.

Tests: `a_deadly_request_stays_withheld_under_the_next_leaders` and `a_deadly_request_stays_withheld_when_all_keepers_restart` in `crates/scheduler/src/tests/hazards.rs`.
