# A split that moved many timers stopped its parent

**Found by** a model that tested the system, with no fault.

**How it showed.** A split moved an entity with 1.5 million timers that were due in an hour. The parent then lost a leader about every second, and hardly served for two minutes.

**Cause.** The leader listed timers until it had 256 of its own, and so decoded every row that had moved and was not yet pruned. That took longer than its followers wait. Each new leader did the same, and began the pruning again.
A child did so too before it had its slots.

**Fix.** A step looks at a batch of rows, whoever they belong to. The leader remembers how far it has passed the other shard's rows, and goes back only for a timer that is set before that point. It does not read on
until the next row is due. A shard with no slots lists nothing. No row or log entry changes.

**Cost.** Until the pruning ends, a batch has fewer timers if moved ones lie between them. The parent's timers also wait while it passes moved ones that were due earlier, 256 in each step.

**Tests.** In `crates/shard/src/sends/firing_order.rs`, `timers_that_have_moved_are_not_read_until_they_are_due` and `timers_that_have_moved_are_passed_in_steps_and_only_once` fail without the fix. The two beside them check that no timer is missed or reordered.
