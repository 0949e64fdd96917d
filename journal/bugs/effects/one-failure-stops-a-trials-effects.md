# After one 500, a trial's payouts outside its share were not sent

**Found by** an independent tester (a model).

**How it showed.** A trial paid through a service that the active build lacked, for an entity that an atomic call had migrated. After one 500, none of 20 payouts went out in 45 s.

**Cause.** While a service fails, no build is preferred, and the leader said so by naming no issuer. But the issuer had also become what lets a trial send outside its share.

**Fix.** The leader always names the issuer, and says apart from that whether it is preferred. `Trial::may_send` is the one rule for the leader and the scheduler.

**Cost.** None.

**Tests.** `no_build_is_preferred_while_a_service_fails` in the keeper, and `a_trial_takes_its_turn_at_what_it_has_issued_outside_its_share_while_the_service_fails` in the scheduler.
