# An invocation that was bound to fail made one more payout

**Found by** a model that tested inline effects.

**How it showed.** The answer to a fifth inline effect took the invocation's answers past 1 MiB. A sixth effect was still performed, and the invocation then failed without seeing its answer. All six were repaired as orphans.

**Cause.** The latest effect's answer is exempt from the limit, so that the handler can still commit. At the next resumption it is no longer the latest.

**Fix.** The limit is also checked before an invocation suspends. A handler that makes no further call still commits.

**Test.** `no_inline_effect_is_performed_whose_answer_could_not_reach_the_handler` in `testing/handlers/tests/context.rs`.
