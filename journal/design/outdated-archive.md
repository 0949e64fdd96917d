# Telling the archive from an outdated copy

## The problem

A copy has the archive's [ID](archive-identity.md) too. A test copied one while the cluster ran, and gave it to the keepers one by one. They carried on in it, and the histories of 13 of 30 accounts got 503.
Payouts fared worse. After a forced recovery, the copy's cuts had a gap that looked like an outage, in which nothing is sent. A restore across it listed none of 640 payouts, and their retries paid all again.
With the rule below, that story hid and repeated none.

## Options

Only the last was built. The others were weighed by reasoning.

| Option | Why not |
| --- | --- |
| Each shard looks for the last span that it moved | It guards no payout, and one lost span would stop the archive for good. |
| The view names the last cut | Every node and client would get a new view each second. |
| A row of the directory names it | A cut does not need the directory, and all effects would wait while that is down. |
| Every shard logs it | An idle shard would add an object to each cut. Two keepers on different copies could each win some shards, and then both copies would be refused. |
| **The first shard of a cut that answers logs it, by compare-and-set** | Chosen. |

A cut's outlines bring each shard's logged cut, so the check costs one read of the archive. Effects wait for one more commit, and an idle cluster writes one more object for each cut.

At first only that shard knew the cut. While it had no leader, an outdated copy took partial cuts and released a payout that the original knew nothing of. Every replica is told of each cut anyway,
so a partial cut now also needs the last one that each leader has heard of. Whole cuts ignore that unproven note, so damage to it cannot stop the archive.

History has no record of its own in the cuts. A span is dropped only once two more cuts have been logged, as the first may have been written before it. Up to 64 spans share that wait.

An operator who has only an outdated copy gives the archive up, and another begins in it. Cuts carry their archive's ID, so a restore refuses to list effects across that seam.
The same now holds for an archive that was turned off and on again, whose list had silently lacked the effects between.

## What it cannot know

- A copy that has the last cut and lacks an earlier object is damaged, and that shows when the object is read.
- A restore has no cluster to ask, so it takes an outdated copy for an archive that ends earlier.
- Disks and an archive that go back to the same moment agree with each other.
