# A running rehearsal's keeper takes up production's lineage

**Open.**

**Found by** a model that tested the system on real processes.

**How it showed.** Five keepers, and a rehearsal on copies of their disks. One production keeper was stopped, and its namesake in the rehearsal could dial two of production's keepers, the directory's
leader among them. Transfers were made only in the rehearsal, and production's accounts were credited with no debit. It did not show while production's keeper of that name kept running.

**Cause.** [The guard on sends](bug-running-rehearsal-credits-production.md) lets a keeper go over to another lineage once the directory has answered with it and a second keeper has shown it. A sound
keeper needs that after the directory's keepers have restarted. A rehearsal's keeper gets the same two witnesses from production (`hear_view` in `keeper/src/lane/views.rs`). Its replicas go on leading
the rehearsal's shards, and their streams now name production's run. In the simulator it also lists both lineages to its peers, so each run then counts the other's as its own (`Runs::hear`).

A change that had peers carry a keeper's question to the directory's leader made this possible with no link to that leader, and was undone.

**Test.** `nor_does_one_that_reaches_a_second_keeper_too` joins two simulations by those links, and is expected to fail.
`a_rehearsals_keeper_that_reaches_only_the_directorys_leader_credits_nobody` is the same with one link, and passes.
