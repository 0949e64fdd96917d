# A backlog of effects made `/metrics` outlast Prometheus's timeout (partly open)

A model that tested the system found it, with a paused bank. With a million pending effects in one shard, a scrape took 13 s on a busy host. Prometheus gives up after 10 s, so the keeper would look down and `EffectsBackedUp` could not fire.

**Cause.** A count stopped only at 1,000 matching rows. For each state with none, it paged through every effect, and the counts ran one after another.

**Fix.** The counts run together, and stop after 5 s. One that has then found nothing is left out, and the others are reported.

**Rejected.** Counts that the leader keeps in memory. They would need a new message, and must follow loading, splits and restores, where a slip gives a false zero.

**What is left.** Under such a backlog the counts of `unknown`, `orphaned` and `conflict` can be absent, so their alerts are silent while `EffectsBackedUp` fires. `twinrun effects` still lists them. `known_issue_an_effect_in_doubt_is_counted_behind_more_pages_than_there_is_time_for` shows it, with no time for a second page.

**Tests.** `a_count_ends_when_its_time_is_up_and_then_claims_no_zero` in `crates/client/src/admin/effects.rs`, and `a_count_that_was_given_up_hides_no_other_and_is_not_a_zero` in `crates/http/src/metrics.rs`.
