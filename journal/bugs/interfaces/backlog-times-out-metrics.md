# A backlog of effects made `/metrics` outlast Prometheus's timeout

A model that tested the system found it, with a paused bank. With a million pending effects in one shard, a scrape took 13 s on a busy host. Prometheus gives up after 10 s, so the keeper would look down and `EffectsBackedUp` could not fire.

**Cause.** A count stopped only at 1,000 matching rows. For each state with none, it paged through every effect, and the counts ran one after another.

**Fix.** The counts run together, and stop after 5 s. One that has then found nothing is left out, and the others are reported.

That alone left the alerts for `unknown`, `orphaned` and `conflict` silent under such a backlog, as each scrape began at the first row again. A count now goes on where the last scrape stopped,
and reports at least what its last whole pass found.

**Rejected.** Counts that the leader keeps in memory. They would need a new message, and must follow loading, splits and restores, where a slip gives a false zero.

**Cost.** Under such a backlog those alerts begin and end a few scrapes late. A new leader starts its pass anew.

A model that tested this found that a keeper which led a shard again gave the count of its earlier term: 6 unknown effects, after all were settled. Counts now end with their term, which
`a_leader_that_returns_reports_no_count_of_its_earlier_term` shows.

**Tests.** Those in `crates/client/src/admin/tallies.rs`, and `a_count_that_was_given_up_hides_no_other_and_is_not_a_zero` in `crates/http/src/metrics.rs`.
