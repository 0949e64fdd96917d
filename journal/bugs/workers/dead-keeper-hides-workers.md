# A dead keeper made running workers look down

A model that tested the system found it, with 60 workers and one keeper dead or cut off. `status` showed 20 running workers as down.

**Cause.** In a large cluster each worker is watched by one keeper. No opinion was taken for `down`, and a cut-off keeper's opinion had none to outvote it.

**Fix.** The opinions of a keeper that reaches no worker are left out, if another keeper does. A worker on which no opinion is left is asked for its catalog, through a keeper that reaches workers.

**Cost.** One question for each such worker in each status, and a second more if one is paused. Such a worker shows as `up` even while it stops.

**Test.** `a_dead_keeper_makes_no_worker_look_down` in `crates/twinrun/tests/api/nodes_down.rs`.
