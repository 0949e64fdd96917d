# Machines on probation kept a corrupt worker from being struck

A model that tested the workers found it. At 2 copies, with two of four machines on probation, a worker that corrupted every handler was still trusted after 80 divergences. No answer was wrong.

**Cause.** A strike needs two witnesses, and a machine on probation could not be one. At 2 copies both copies are suspects, so neither stands in.

**Fix.** Machines on probation make up the number when there are no others.

**Cost.** Two such machines that gave the same wrong replay could have a sound one struck.

**Test.** `a_corrupt_worker_is_found_though_the_only_other_machines_are_on_probation` in the scheduler.
