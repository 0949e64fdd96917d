# Calls that were waiting ran after their handler was paused

A model that tested release 0.3 found it. A deposit waited behind an inline payout. Its handler was paused, and it committed when the payout ended.

**Cause.** Only admission checked a call against the pauses. Reading the code showed the same mistake twice more: a send was not checked again once it had been opened, and a run could wait in the scheduler for as long as no crew was up.

**Fix.** A call is checked when its turn comes, and gets 503. An open send waits in its place, and holds back its sender's later ones. A pause voids each run from its first paused step on, so those steps go back in line and meet these checks.
An invocation that has issued an inline effect goes on, as it holds its entity.

**Cost.** Void steps may still be executed once, and nothing of them is logged. More than 256 open sends that were paused held up other senders to the same entity, until [a search could pass any number](../keepers/waiting-work-fills-a-shard.md).

**Tests.** `a_call_that_waits_in_a_queue_does_not_run_once_its_handler_is_paused` and `work_that_waits_for_workers_does_not_commit_once_its_handler_is_paused` in the simulator.
