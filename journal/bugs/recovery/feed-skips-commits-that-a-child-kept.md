# The feed skips commits that a split's child kept

Open. Seeds 287 and 479 of `twinrun-sim --spare` failed the `History` check. The test
`the_feed_has_the_commits_that_a_parent_has_lost_and_its_child_has_kept` shows the same with a fork, and is expected to fail.

## What happens

One keeper falls behind in a shard's log. The shard takes more commits and splits. The other two keepers then lose their disks,
and `twinrun recover --accept-data-loss` takes the parent back to the log of the first. The child has lost nothing, so its entities
keep the commits that the parent has lost. Their state, idempotency keys and history are whole.

The feed lacks those commits. Each shard feeds only the pages that it wrote, and the parent fills the lost places with new commits.
A consumer that had read the lost commits gets `cursor_expired`. One whose cursor is from before them reads on, and finds a gap in an
entity's versions. An export has the right states.

## Why it is not mended

The child has the lost pages, but under numbers that the parent has used again, and they also hold commits that are really lost.
To feed the rest, the child would have to learn where the parent's pages now end, and put those commits ahead of its own,
which consumers may have read. That needs a change to the cursor.
