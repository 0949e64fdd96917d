# The feed skips commits that a split's child kept

Ended by a refusal. Seeds 287 and 479 of `twinrun-sim --spare` failed the `History` check. The test
`a_cursor_expires_at_the_commits_that_a_parent_has_lost_and_its_child_has_kept` showed the same with a fork.

## What happened

One keeper falls behind in a shard's log. The shard takes more commits and splits. The other two keepers then lose their disks,
and `twinrun recover --accept-data-loss` takes the parent back to the log of the first. The child has lost nothing, so its entities
keep the commits that the parent has lost. Their state, idempotency keys and history are whole.

The feed lacks those commits. Each shard feeds only the pages that it wrote, and the parent fills the lost places with new commits.
A consumer that had read the lost commits gets `cursor_expired`. One whose cursor is from before them reads on, and finds a gap in an
entity's versions. An export has the right states.

## Why the commits are not served

The child has the lost pages, but under numbers that the parent has used again, and they also hold commits that are really lost.
To feed the rest, the child would have to learn where the parent's pages now end, and put those commits ahead of its own,
which consumers may have read. That needs a change to the cursor.

## The fix

The parent writes a gap into its pages: a record with no entity, dated by its leader, which closes its page. A reader that wants commits from before that
time gets `cursor_expired` there. An export and a start at `now` lie past it, and the cursor's format is as it was.

Two simpler designs were dropped before they were built. A stored position cannot tell a reader from before the loss from one that started after it, if the open page is empty.
A gap at the start of every salvage would expire cursors although the child had no slots yet, and so kept nothing. That is the usual case: in the test that cuts a split at 72 moments,
none of the 27 salvages needs a gap. So the child says whether it keeps its rows, the gap is written at the salvage's end, and until then the feed leads no reader to the child.

The simulator's `History` check now requires that an account's feed is whole, unless a reader is refused in a shard that the account's has split off.

## Limits

The parent cannot know whether it lost any commit along with the release, so it marks a gap either way. A reader whose `since` is later than the gap's date passes it,
which relies on the leader's clock not being behind by more than the recovery took. A salvage that an earlier release began leaves no gap.

## Half transfers were not listed either

Seed 479 then failed `Losses`, with "9 lost sends from 1 to 1 are not listed". Lost sends are found by comparing the two ends of a stream. Before the split, transfers between the halves used the parent's stream to itself,
which lost both ends together and so agreed. But the child had kept its debits and credits.

A parent that marks a gap now also lists one loss for those sends. It cannot say how many there were, so the simulator takes that line for any number between the shards of that family.
