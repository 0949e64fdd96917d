# A request that crashed in its prelude restarted workers without end

A model that tested the system found it, on three machines that each ran a keeper and a worker. One request cost 25 restarts in 30 s, and neither failed nor was withheld.

**Cause.** A prelude never ran on its leader's machine, so only two machines could name it, and a verdict takes three. A probe that its worker named was not counted as lost either, as the worker gave the run up in good order.

**Fix.** When one more machine's word would do, one probe may run on the leader's machine. If it survives there, its tape is thrown away, as no second clock has checked it. And a probe counts as lost when a machine names the request a second time,
so a request that cannot get a verdict is withheld, with the usual growing pause.

**Cost.** At most one more run of such a prelude's lookups.

**Tests.** `the_keepers_machine_may_be_the_last_to_name_a_prelude` and `a_prelude_that_too_few_machines_keep_naming_is_withheld` in `crates/scheduler/src/tests/hazards.rs`.
