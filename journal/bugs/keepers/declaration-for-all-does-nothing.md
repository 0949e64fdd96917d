# `service deduplicates '*'` did nothing

**Found by** a model that read the code, and confirmed on real processes.

**How it showed.** The command exited 0, and `service list` showed `*` with its window. A payout whose answer was lost was sent once, and became `unknown`. With the bank declared by its name, such a payout was sent again.

**Cause.** A service with no policy of its own takes only the pause from `*` (`ServicePolicy::of_unlisted`). `Admin::set_service` refused a limit for `*`, and not a declaration.

**Fix.** It refuses both. One that is already stored can still be withdrawn.

**Test.** `a_declaration_for_all_other_services_is_refused_and_can_be_withdrawn` in `crates/twinrun/tests/api/orders.rs`.
