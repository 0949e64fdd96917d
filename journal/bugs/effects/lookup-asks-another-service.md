# After a deployment, a lookup asked a service that never got the effect

**Found by** an independent tester (a model), on real processes.

**How it showed.** A payout to `bank` was paid and unknown. A new build sent such payouts to `other`, and asked that one about it, although it was paused. A build that takes 404 for a refusal would have refunded the payout.

**Cause.** The lookup's send held only the effect's memo, so the worker asked the `SERVICE` of its own build.

**Fix.** The send names the service. A build that has another asks none, and says so in the effect's detail. A lookup that release 0.5 queued asks none either, and is made again.

**Cost.** The send's body changes in version 8. Such an effect stays unknown until an operator settles it, or a build with the old service runs.

**Alternatives.** Asking the old service was not built. The new build's request and its `judge_lookup` are written for the new one, and could misread the answer.

**Test.** `after_a_deployment_an_effect_is_looked_up_only_at_the_service_that_got_it` in `testing/sim/src/staged/lookups.rs`.
