# Salvaging a split that has lost commits

## The problem

Five simulator seeds (26250159, 26160287 and 27010079, and two of a disk-heavy plan) ended with a child that never got its slots. In each, a forced
recovery had put parent and child back to a disk that was cut off in the middle of their split, while another keeper's view showed the split as finished.
The parent then took the view's map and shed the moving rows, and the child had never adopted them. In 26250159 the child's surviving replica had not even
started, so the parent shed the only copy of accounts that had been committed long before the loss. The manual listed this as a limit, with a restore as the remedy.

## Options

| Option | Result |
| --- | --- |
| The child takes its slots from the view | Not built. It is a few lines, but a child with no fork would serve empty accounts whose rows the parent still had. |
| Put the directory back, and split again | Not built. Every shard's routes rely on the map only growing. |
| The parent goes on with its lost split while it serves | Not built. A child that had adopted would be a second owner until the release. |
| The parent releases at once, and sends every row again before it sheds | Chosen. It needs no knowledge of the step that either half is at. |

The parent acts once for each forced recovery, by a count in a row. Acting whenever its term showed some past recovery would have made every later failover
in the middle of a split skip the steps that keep sends in order.

## What the scripted test then found

It cuts off the surviving disk at 90 points of a split.

- A child that got its slots with two voters, and lost both disks, was founded again by three empty replicas with no operator, as its placement did not
  yet show it as started. With a salvage it would have served empty accounts. A shard that a split has put in the map is now never founded.
- A charter that lists the two lost disks starts a child that can elect nobody, and no keeper's health shows that. So the parent passed the operator's order on. Since [the port](splits-by-fork.md#the-port-to-05), those keepers fail `/healthz` instead.

A seed of the disk-heavy plan (28010047) showed a related loss with no split. A forced election waited for the three keepers that a shard was moving to, and
not for the one that it was leaving, so three empty disks beat the only log. It now waits for every holder that answers.

## Exact checks

The simulator took one listed line for any number of half transfers in a family of shards, and any salvage for a gap in any feed. It now reads from the roll call which parent went back to before a split whose
child had its slots. Only that parent may list the line or have a gap. The line covers only transfers of that child's accounts, and commits may be missing only at the gap.
Random seeds seldom came there, so `--lost-split` begins each seed with such a loss. It found two things, both when the surviving keeper was a leader that had been cut off, whose last entries the recovery commits:

- The child keeps its own rows, so it lacks the debits in those entries, but their credits still go out to third shards. Seed 48 had three more half transfers than were listed. The line now covers all sends of the child's entities.
  Holding the parent's streams until the child has answered would prevent those credits, and was not built.
- The feed gives those debits just before its gap. Every such reader's cursor then expires, and the manual now says so.

## A lost outcome

Seed 1503 of `--spare` left a paid effect pending for good. The parent dropped an outcome that was on its way to a moved entity, trusting the child to tell the entity from its own row.
But a salvaged child takes the parent's row, which says that the entity has been told. A refund would have been lost in the same way, also in a split by fork.
A child that has no slots yet has run nothing, so it now takes all that is forwarded, unparked. That also ends seed 815, whose sends were parked for no reason.

Seed 2479 was taken for a refusal by design, as no disk had the child's rows. It was [a bug](../bugs/recovery/recover-gives-up-a-splits-child.md). In seed 119 of `--spare --troubles Split` nothing is recovered. Its sends were still being declined 58 s before the deadline, and were not tried again in time.

On real processes, 32 recoveries under load killed the survivor before, during and after a split. Ten were salvaged. None lost an earlier commit, ran a debit twice or skipped a commit in the feed.

## Seeds that still fail

Of seeds 0 to 399 of `--lost-split`, six fail. In 181 and 303 the child's only log has no store, which is [a known stop](splits-by-fork.md#what-is-left).
In 124, 126, 191 and 224 the recovered leader logs a send ahead of an earlier one between the same entities. The replicas void it and the books balance, but the simulator allows no void item among sound machines.
In 191 a send of the child was running when the parent's last entries brought older ones, and the leader logged their batch first. Holding the parent's streams should end this too.

Of seeds 366 to 1065, four fail, each by a void item.

The void items are gone. Before it takes a batch that a recovered shard restates, a leader now logs the batches that it has from later shards, and withdraws its guesses at them.
Just before that change, seeds 148 and 302 of the first 400 failed by a void item. After it, none of seeds 100 to 699 does. In seed 399 the recovery does not end, before and after.

## A log with no store

That was the cause of seed 399 too. The survivor had the child's charter and no fork, and both disks with the fork were lost. `recover` took its log for the best, and the winner waited for ever for a store to copy.

The roll call now says whether a replica has a store. If none has, the plan empties the child's replicas and goes on from nothing, which is the state that a salvage already mends. If the parent has shed the rows, it refuses.

| Option | Result |
| --- | --- |
| Leave that log out of the recovery | Not built. It would conflict with the new one, and so outvote the only keeper that has the other shards. |
| Fork the parent again | Not built. The recovered parent may be at any entry, and the log continues only one fork. |
| Empty the replicas | Chosen. It erases entries that nothing can apply. They are also on the disks with the fork, if those return. |

The emptied replicas take no charter, as a parent that still has it would start them in the same state again.
On real processes, with the child's store deleted from the one disk that was left, `recover` used to exit 1. It now ends with all 24 accounts whole.
