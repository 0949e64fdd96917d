# Disks that forget what the archive has

## The problem

A tester rolled all keepers' disks back in place. The shards used the same terms and indexes again, so the archiver took another log for the continuation of its own.
Effects went out, `status` named a cut that could be restored, and the replay failed at the seam. A forced recovery got a new base, but no list of the payouts that it had lost.

## Choices

Only the chosen options were built. The others were weighed by reasoning.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How is the loss seen? | Each cut has its shards' lineages | A replica confirms the last cut's digest | A replica keeps only its latest digests, and a compacted log would pass for an ordinary gap. A restart needs a unanimous election, which the lineage keeps for good. It also gives the index at which the logs part. |
| And if all keepers are reverted with their memory, and so hold no election? | A replica confirms the seal of the last archived entry | Nothing | It costs the read of one entry for each answer. It gives no index, so the archive just ends there. No test covers it. |
| What does the cluster do then? | It archives a new chain, which releases no effect | A new base, and then business as usual | A retry would pay again. |
| | | Exit | After a forced recovery of one shard, the others may have an hour of commits that only their disks hold. |
| Who finds the forgotten payouts? | `restore` | The archiver, which would log them in the running cluster | It takes a replay, and so twice the cluster's data on one keeper. A restore also makes open effects unknown, and pauses services. |
| Which books does a restore keep? | The operator says, by `--until` | The newest | Each choice gives up confirmed commits. |

## Surprises

- A segment was named by its entries' IDs, and an object that exists counts as written. So the new log would have silently kept the old one's object. The name now has a seal.
- A base is ahead of the last cut, so it can hold commits that are lost while no cut's are. A base that is under way is dropped at any unanimous election.

## What a second tester found

- The rollback's test fails with each rule disabled: seeing the loss, holding effects, and listing the forgotten ones. The recovery's test fails if open effects are not made unknown.
- A forgotten payout of 10 was not listed once the rolled-back cluster had used its key for 30. A restore now takes an effect for known only if its request is the same too.
- Two rollbacks under load, the second to before a split, hid none of 185 payouts under either choice. Repeating all 769 keys paid none twice.

## What is left

The archive must have an effect's issue before it is sent, and not its claim. So a forced recovery makes its shard's open effects unknown.
But a rollback that undoes only commits after the last cut looks like a restart, and an effect whose claim it undoes is sent again under its key.
On real processes, with the archive down, the bank paid it twice. Neither of these rules was built at first. [The first has been since](held-claims.md), and a forced recovery now leaves open effects alone.

| Rule | Cost |
| --- | --- |
| A worker gets a claim only once a cut holds it | Each attempt waits for a cut while it counts against its service's limit, and the leader must end the claims that an outage outlasts. |
| A restart makes open effects unknown | Every full stop would leave a whole backlog to be settled by hand. |
