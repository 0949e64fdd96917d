# A timer of 0.4 that had fired never runs on its deleted entity

**Open,** with no test yet.

**Found by** an independent tester (a model), on real processes.

**How it shows.** Its handler is paused at the upgrade, and the entity is deleted afterwards. The timer is declined and parked, with its money.

**Cause.** An old timer gets its ID only as it fires. One in a queue looks like any send to itself.

**Tried.** Letting `sends retry` run such a send worked on real processes. Its unit test never passed, so it was not merged.
