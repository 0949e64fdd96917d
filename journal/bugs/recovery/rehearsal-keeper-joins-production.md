# A running rehearsal's keeper takes up production's lineage

**Found by** a model that tested the system on real processes.

**How it showed.** Five keepers, and a rehearsal on copies of their disks. One production keeper was stopped, and its namesake in the rehearsal could dial two of production's keepers, the directory's
leader among them. Transfers were made only in the rehearsal, and production's accounts were credited with no debit. It did not show while production's keeper of that name kept running.

**Cause.** [The guard on sends](running-rehearsal-credits-production.md) lets a keeper go over to another lineage once the directory has answered with it and a second keeper has shown it. A sound
keeper needs that after the directory's keepers have restarted. A rehearsal's keeper gets the same two witnesses from production (`hear_view` in `keeper/src/lane/views.rs`). Its replicas go on leading
the rehearsal's shards, and their streams now name production's run. In the simulator it also lists both lineages to its peers, so each run then counts the other's as its own (`Runs::hear`).

A change that had peers carry a keeper's question to the directory's leader made this possible with no link to that leader, and was undone.

**Fix.** Only descent tells that keeper from a sound one that slept through a restart. So the directory's answer lists every lineage that it has had, and a lane whose own is missing ignores the answer,
unless its own replica has the new lineage or it already counts that as its run's. Nothing is stored.

**Still open.**

- A rehearsal's keeper that starts within reach of production has no lineage to compare, and can take production's first.
- A directory that was restored or upgraded from release 0.2 or earlier does not know its beginning, and a forced recovery may give up a lineage that sound keepers have. Such a directory sends no list,
  since a wrong refusal would stop a sound keeper's sends. It is as exposed as before. This is by reading.

**Rejected, by reading.** Refusing any new lineage once a keeper has seen a fork: a sound keeper beside one rehearsal's disk sees one too. Naming in a stream the lineage under which its leader took office:
receivers learn old lineages from their peers, so they would learn the rehearsal's. A cure for the rest needs a rehearsal with credentials of its own.

**Cost.** An answer is 8 bytes longer for each unanimous election of the directory, and any other message with a view by one byte. A production keeper whose first lineage was a rehearsal's no longer
comes back by itself, unless it holds the directory. Nor do the other keepers follow a directory that two bad disks have taken back past an election. They log an error, and need a restart.

**Tests.** `nor_does_one_that_reaches_a_second_keeper_too` joins two simulations by those links, and failed without the fix. `nor_does_one_that_starts_within_reach_of_production` is expected to fail.

Ended in 0.5 by [a home for each disk](../../design/home-of-a-disk.md): copies no longer start. The checks above and their tests were deleted.
