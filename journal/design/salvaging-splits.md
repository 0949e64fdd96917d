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
