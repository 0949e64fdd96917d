# A running rehearsal's sends were committed in production

**Found by** a model that tested the fix of [a related bug](running-rehearsal-wins-idle-shard.md) on real processes.

**How it showed.** One keeper of a rehearsal could dial one keeper of production for 6 s. Transfers were made in the rehearsal, and production committed 42 of their credits.

**Cause.** A proof names the timeline, which a rehearsal shares. Only the packets between a shard's replicas carried a lineage, so a shard took any stream's batch whose proof held.

**Fix.** Each message of a stream names its sender's *run*: the lineage of the directory that proved its view, or the view's seal if none has. A keeper drops those of another run.
The real directory's lineage changes too, at a unanimous election, so a keeper that meets another asks the directory. It goes over only once a second keeper, or its own replica, has that lineage.
Otherwise it would take the rehearsal's word for it.

**A fault in that fix.** A model cut the link between the directory's leader and a second keeper, and restarted the third. The second could not learn the new lineage, and 16 of 30 credits waited until the link
was mended. Lanes now remember the lineages that they have been through, and take in the list of any peer that shares one. A rehearsal shares none, as the lists are never saved.

**Rejected.** Dropping what comes from an address that the view does not list: a rehearsal on an isolated network has production's addresses.

**Three more ways in.** The same model led one production keeper's dials to a rehearsal's keeper, and 90 of 240 transfers that were posted to it got 200 and were not in production. Models found the other two by reading.

| Cause | Fix |
| --- | --- |
| The client by which a keeper serves HTTP believed any proof of the timeline. | It asks each keeper for its lineages before it uses the link (`client/src/same_run.rs`), and uses one that has some only if its own process or a third keeper shares one. |
| A keeper that had just started took the first proven view that came, and so that run's sends. | It needs its own replica or a second keeper for its first lineage too. If one keeper stands uncontradicted for a second it makes do with that, as the others may be down. |
| A keeper's suggestion of a join or a split named no run. | It names its lineage, and the directory's leader drops that of another. |

We did not make the client require the very run that streams do. A keeper whose view differs while the directory is down could then serve nothing, not even `status`.

**Still open.** A caller that reaches a rehearsal's keeper directly gets the rehearsal's answers. A load balancer can make that mistake, and no protocol between nodes would see it. A Rust client has no run of its own to compare with.
`what_a_rehearsal_confirms_to_a_caller_of_production_is_in_production` shows it on real processes, and is expected to fail.
A keeper that starts and hears only the rehearsal cannot be told from one of the rehearsal's own (`nor_does_one_that_hears_only_the_rehearsal`, expected to fail). A rehearsal's keeper that no directory has spoken to has no lineage, and is believed. `known_issue_a_rehearsals_keeper_that_shows_no_run_is_not_used` shows that rule, and is expected to fail. It has not been shown on real processes.
The cure for all of these is a rehearsal with credentials of its own, and Twinrun cannot impose that on copies of disks.

**Cost.** Each message of a stream is 8 bytes longer. After the directory's keepers have restarted together, sends between keepers wait until both have heard from it. If no keeper has heard from it since a full restart,
they wait until both have the same view. A keeper's HTTP port waits one round trip for each new link. It does without a peer for as long as the two know of no common lineage and no third
keeper bears that peer out. A keeper that starts with one peer in reach and no replica of the directory gets a proven view a second later.

**Tests.** `a_keeper_that_dials_a_running_rehearsal_does_not_pass_on_its_answers` on real processes. In the simulator: `a_keeper_that_has_just_started_does_not_take_a_rehearsals_view`, `a_rehearsals_keeper_does_not_change_productions_view`,
`a_rehearsals_sends_credit_nobody_in_production`, `sends_go_on_after_the_directorys_keepers_have_all_restarted` and `sends_go_round_a_broken_link_after_a_restart`.

Ended in 0.5 by [a home for each disk](../../design/home-of-a-disk.md): copies no longer start. The checks above and their tests were deleted. The keepers' checks [came back in 0.6](copies-that-start-harm-production.md).
