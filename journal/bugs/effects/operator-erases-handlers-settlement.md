# An operator erased a handler's settlement

**Found by** a model that tested the system on real processes.

**How it showed.** A bank never answered a payout, and reported by webhook that it had failed. `cx.settle(id, false)` committed, but the effect stayed listed as `unknown`, with no word of that.
An operator settled it as performed. The entity was never refunded, and no conflict was listed.

**Cause.** A handler's settlement waits in the row's `deferred` until no claim can be used. The check of an operator's settlement did not look there, and recording it cleared the field.
An orphan that another orphan's repair had settled had the same fault, in both directions.

**Fix.** An operator's settlement that contradicts a waiting one is refused, as it is once that one has taken effect. The effect's `detail` names the waiting settlement. Entries of earlier releases keep their results.

The other places that clear or replace the field were read. A service's contrary answer lists a conflict, and a discarded outcome handler leaves the effect `unknown`.
A handler's "performed" still replaces a waiting "not performed" without a conflict. That is deliberate, as the entity has not been refunded yet, and the manual now says so.

**Tests.** `an_operator_cannot_overrule_a_handlers_settlement_that_has_yet_to_take_effect` and the table's row `reported`, in `crates/shard/src/effects/tests/stages.rs`.
