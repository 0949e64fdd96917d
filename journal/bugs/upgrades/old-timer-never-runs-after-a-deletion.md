# A timer of release 0.4 never ran once its entity was deleted

**Found by** an independent tester (a model), on real processes.

**How it showed.** Ann set a timer under 0.4 that was to pay Bob. After the upgrade and her deletion, it was parked with "is deleted", and Bob got nothing.

**Cause.** A deleted entity runs its own timers, which it knows by their IDs. Those of 0.4 and earlier have none, and fired as plain sends.

**Fix.** Such a timer gets an ID as it fires. The worker could not decide this, as a request does not name its sender.

**Test.** `a_timer_that_was_set_with_no_id_fires_as_its_entitys_own`.

**Cost.** None. A timer that had fired before the upgrade [still does not run](fired-old-timer-never-runs.md).
