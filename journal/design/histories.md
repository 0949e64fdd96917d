# Telling one cluster's history from another's

## The problem

Release 0.1 named a cluster by its certificate authority, and took three empty disks for a new cluster. Four faults
followed from that, each reached by following the manual: removed founders booted empty and founded a second cluster, a
keeper of an earlier cluster replaced the view, keepers restored from different backups served a mixture, and two
clusters gave the same effect key to different payouts.

## Who draws the ID

| Option | Why not |
| --- | --- |
| `twinrun init` writes it into `twinrun.toml` | A second cluster is usually made from the same files. That is the fault itself. |
| `twinrun found` draws it and tells each founder | Two commands at once, or one that dies halfway and is repeated, leave founders with different IDs. |
| A hash of the founders' incarnations | Commands at once agree, unless a founder restarts between them. It also needs a second round to every founder. |
| **The first founder draws it,** after it has seen every founder empty | One process decides, under one lock. The others join as any empty keeper does, so there is no partial founding to repair. |

My first plan for a restore was a hash of the new cluster's name and the backup's manifest, as each keeper restores alone.
That gives two restores of one backup the same ID, and restoring again after a failed drill is common. So a restored disk
holds only the backup's seal, and the first restored founder draws the ID when all founders have answered. The runbook
needs no new step.

A data directory of 0.1 must reach one ID on every keeper with no agreement. Its owner file is the same for two clusters
with the same credentials. The one stored value that all keepers share and two such clusters do not is the time at which the
first build registered, so the ID hashes that. Its weak spot: the directory forgets builds that retired long ago, so a keeper
that was down across that works out another ID, is refused, and must be emptied.

## Whom a node without a disk believes

Taking the first keeper that answers would bind workers and clients to a stray one about a third of the time. They take a
keeper that serves, which a lone stray never does, and otherwise a plurality. A worker cannot simply wait for its seeds: after
all founders have been replaced its seeds are dead, and it is found only because keepers dial it. So a refused caller's address
becomes one more seed.

## Damage

I first kept the ID in the `owner` and `view` files. The chaos test damages both in about four of nine disk faults, and a
disk that forgets its history must be treated as empty. The ID is therefore also the name of an empty file.

## Effect keys

I meant to hash the history into the keys of effects that sends and timers issue. That leaves a shard that lost commits
reusing keys within one history. The streams' epoch, which each leader draws at random, covers both cases, and it lets a worker
compute a key without knowing the history. Keys of clients' invocations hold neither, so they survive restores and splits.
