# A running rehearsal's sends were committed in production

**Found by** a model that tested the fix of [a related bug](bug-running-rehearsal-wins-idle-shard.md) on real processes.

**How it showed.** One keeper of a rehearsal could dial one keeper of production for 6 s. Transfers were made in the rehearsal, and production committed 42 of their credits.

**Cause.** A proof names the timeline, which a rehearsal shares. Only the packets between a shard's replicas carried a lineage, so a shard took any stream's batch whose proof held.

**Fix.** Each message of a stream names its sender's *run*: the lineage of the directory that proved its view, or the view's seal if none has. A keeper drops those of another run.
The real directory's lineage changes too, at a unanimous election, so a keeper that meets another asks the directory. It goes over only once a second keeper, or its own replica, has that lineage.
Otherwise it would take the rehearsal's word for it.

**A fault in that fix.** A model cut the link between the directory's leader and a second keeper, and restarted the third. The second could not learn the new lineage, and 16 of 30 credits waited until the link
was mended. Lanes now remember the lineages that they have been through, and take in the list of any peer that shares one. A rehearsal shares none, as the lists are never saved.

**Rejected.** Dropping what comes from an address that the view does not list: a rehearsal on an isolated network has production's addresses.

**Still open.** A caller that reaches a rehearsal's keeper gets the rehearsal's answers, and so does a production keeper that passes on an HTTP request. A load balancer can make the same mistake, and no
protocol between nodes would see that. A keeper that has just started has no proven view, and takes the first directory that answers. If that is the other cluster's, the two then count as one run. The cure for all of these is a rehearsal with credentials of its own,
and Twinrun cannot impose that on copies of disks.

**Cost.** Each message of a stream is 8 bytes longer. After the directory's keepers have restarted together, sends between keepers wait until both have heard from it. If no keeper has heard from it since a full restart,
they wait until both have the same view.

**Tests.** `a_rehearsals_sends_credit_nobody_in_production`, `sends_go_on_after_the_directorys_keepers_have_all_restarted` and `sends_go_round_a_broken_link_after_a_restart`.
