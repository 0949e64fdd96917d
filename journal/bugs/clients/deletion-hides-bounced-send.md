# A deletion got 200 although its send had bounced or still waited

**Found by** an independent tester (a model).

**How it showed.** A deletion handler sent the balance to an entity that was deleted, or whose handler was paused. The answer was `{"deleted": true}`.

**Cause.** `Deletion::of` and `TestKit::delete` took `Pending` and `Bounced` for success. Besides, a deletion withheld and erased its own reply with its entity's others, so no repeat could have told how its sends ended.

**Fix.** Both pass those answers on, as 202 and 424. A deletion's own reply is kept, as it has nothing of the entity.
A key's row names no handler, so the reply is known by its result: `null` after a space, which canonical JSON never has. Keeping every `null` result would have changed what other keys answer.

**Cost.** One more byte in a deletion's row. No stored type changes, and no older log has that result. A deletion now waits for its sends in a repeat too.

**Tests.** `a_deletion_and_its_repeats_tell_how_far_its_send_has_come` in `crates/twinrun/tests/api/deletions.rs`, and `a_deletion_whose_send_bounces_is_no_success` in `testing/handlers/tests/deletions.rs`.
