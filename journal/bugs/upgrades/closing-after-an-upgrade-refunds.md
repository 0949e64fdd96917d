# A closing after an upgrade left a paid payout refunded and unlisted

**Found by** a model that tested upgrades on real processes.

**How it showed.** Under release 0.3 an outcome handler was paused, and a payout was settled as not performed. After the upgrade the operator found it paid, and closed it as performed. When the handler was resumed it refunded, and nothing was listed.

**Cause.** A closing is refused while the outcome handler has yet to run on the opposite settlement. The row says so only if this release settled it.

**Fix.** An outcome handler that commits on the opposite of the row's settlement puts the effect in conflict. Rejected: looking for the queued call at the closing. The queue has no index by effect, and replicas may not list rows while they apply an entry.

**Cost.** The refund still happens, and the operator corrects the entity.

**Test.** `a_refund_that_follows_the_reversal_of_an_earlier_releases_settlement_is_listed` in `crates/shard/src/effects/tests/stages.rs`.
