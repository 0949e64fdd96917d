# A replaced machine used up the cap on quarantines

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Of 8 workers, one was quarantined and then started on new hardware, as the runbook says. `MachineQuarantined` fired for good, and no command could release the old machine. A second machine then
corrupted every handler, and stayed trusted: "no more machines can be spared".

**Cause.** The cap and the metric counted every quarantine ever imposed. Commands know only the machines that have a worker.

**Fix.** Both count only those too. The old machine keeps its standing, so it is still quarantined if a worker starts on it again. The cap can then be exceeded, which errs on the safe side.

**Test.** `a_machine_that_has_been_replaced_leaves_room_for_the_next_quarantine`.
