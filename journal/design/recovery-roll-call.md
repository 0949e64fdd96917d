# `recover` takes a roll call, and nothing erases what it gives up

**The problem.** `recover` told each waiting replica to elect a leader among the peers that it heard, and a keeper that came back later dropped what the others lacked.
Six fixes had each added a way to tell silence from death: pings between keepers, a second listing, a comparison of views, orders that passed to a better log.
Two losses remained on real processes. A keeper that was paused during the command erased the only copy of every account when it woke. So could one that
[no seed's view listed](../bugs/recovery/recover-goes-by-a-stale-view.md).

**The rules.** Only the operator says that a keeper is gone. The command chooses each shard's source, and only that log can win. A log that is ahead of the source is never replaced.

## Which logs are kept

| Option | Result |
| --- | --- |
| Only delete `DiscardStore` and the exception in `Forks` | Not enough. Lineages conflicted only over entries that a replica *knows* to be committed, and a follower learns that from a later entry. Its last confirmed commits were cut like any uncommitted tail. `model-given-up.patch` is this option, and the model checker catches it. |
| Outvote each keeper that did not vote | Not built. A new disk that is catching up has not voted either, and an old disk has the name of the new one that has. |
| Compare indexes with the recovery's first entry | Not built. It misses a shorter log of a later term. |
| Keep the source's end in the lineage, and compare as an election would | Chosen. It takes a new marker for the stored lineage. |

The price is that a keeper whose further entries were never confirmed is outvoted too, and needs a new disk. A recovery by an earlier release has no recorded source once its
entry is compacted, so against that one a log is kept only for the commits that it knows of.

## The other ways in which a keeper drops data

| Path | Finding |
| --- | --- |
| Discharge after a move | It erased given-up commits too, as any later recovery counted as continuing a log. The balancer moves shards off a dead keeper, so this was the likely path. Fixed. |
| Truncation by an append, and a snapshot from a leader | They need a packet that `Forks` admits, which a conflict prevents. |
| A rebuild of a damaged store | The snapshot's lineage must lead to this log's or its leader's, and the old store stays until the copy is saved. Unchanged. |
| Compaction | It drops only what a saved checkpoint holds. Unchanged. |

The test of the first row found two more faults. A keeper that had taken the new view did not open the replica at its next start, so it looked healthy and no roll call saw those commits.
It now opens every replica on its disk, which also lets one that a restart had stranded be discharged. And the peers of such a source did not ask it for a snapshot.

## The roll

The views cannot be the roll, as all that answer may be old. Nor can the keepers' copies of `twinrun.toml`: adding a keeper has never needed them to change. So the command reads the
operator's file, where `init` records each certificate. The same register lets `revoke` refuse a mistyped serial number.

A stale view used to need five manual steps. The plan now hands the newest view to the keepers that lack it.

A disk that an earlier recovery gave up could be left out unasked. But a rehearsal that ran `recover` looks the same from the other side, so the command refuses and says which name to add.

## What remains

- An operator can name the wrong keeper. Its commits stay on its disk, and must be merged by hand.
- A plan is refused if a split's parent has let go of slots that its child has yet to adopt, even if the adoption would still have arrived.

**Tests.** `testing/sim/tests/cases/forced_elections.rs`, `crates/replication/tests/model/recovery.rs` (26,092 states), and the tests named `recover_*` in `crates/twinrun/tests`.

## Two processes of one keeper

The roll call first took whichever process answered first under a name. On real processes, a keeper's machine returned at a second address after an empty disk had taken its place, and both were seeds.
The plan showed nobody as left out, and the command exited 0, but 23 accounts lacked confirmed deposits. A keeper's answer now names its process, and the command refuses two.
Choosing the better log would not do, as its peers reach only one of them.
