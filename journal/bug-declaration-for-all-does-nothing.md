# `service deduplicates '*'` does nothing

**Found by** a model that read the code, and confirmed on real processes. It is open.

**How it shows.** The command exits 0, and `service list` shows `*` with its window. A payout whose answer was lost was sent once, and became `unknown`. With the bank declared by its name, such a payout was sent again.

**Cause.** A service with no policy of its own takes only the pause from `*` (`ServicePolicy::of_unlisted`). `Admin::set_service` refuses a limit for `*`, and does not refuse a declaration.

**Test.** `a_declaration_for_all_other_services_is_refused_or_holds` in `crates/twinrun/tests/api/orders.rs` is expected to fail.
