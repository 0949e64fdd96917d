# Holding the log for a keeper that is away

## The problem

A shard kept 64 MiB of log behind its checkpoint. A keeper that missed more copied the whole store, so a reboot cost time in proportion to the cluster's age, with no spare replica meanwhile.

## Options

| Option | Why, or why not |
| --- | --- |
| Always keep more | Every keeper would pay in disk, and at each start, which reads the whole log. Not built. |
| Let the leader keep what a silent follower lacks | It knows the position, but loses it with its office, and a follower that then leads has compacted. Not built. |
| Send that position with each append | It needs a field in the busiest message, and a new leader still does not know it. Not built. |
| Every replica stops compacting while a placed keeper has no vote | Chosen. The membership is in the log already, and a silent voter is demoted long before 64 MiB have passed. |

The hold ends after 30 minutes, or when the keeper's log takes half as much as is free. It does not begin again during the same absence, as the first compaction has made it useless.

## A wrong guess

The first version gave each shard an equal share of the room, counted in its entries' bytes. But shards share the log's segments, so one that still held kept the others' dead entries on the disk. A model that tested it on
a 6 GB volume saw 2,437 MB of log. Counting the segments gave 1,860 MB, and 707 after the keeper's return. Volumes of 1.5 GB filled under the first version, and were not tried again.

## Measurements

On a quiet host with 32 cores, `12bbb9b8` took turns with release 0.4: three shards, a million accounts and `halvard` at 60,000 a second for 65 s, with one keeper killed at second 12 and started 42 s later. Every audit was clean, with no error.

| | Release 0.4 | With the hold |
| --- | --- | --- |
| Seconds until the keeper passed `/healthz` | 47.7, 46.6, 46.8 | 18.2, 17.8, 17.6 |
| Snapshots that it installed | 3, 3, 3 | 2, 2, 2 |
| p99 of the run, ms | 26.1, 24.8, 20.5 | 17.5, 18.9, 18.2 |

The two snapshots were not expected, and the logs were not kept. The likely cause is that the busy shards split after their first minute, and a keeper that is behind at a fork copies the child.

One run of five minutes' absence at 5,000 a second on one shard installed no snapshot, where release 0.4 installed two. But it took 90 s to catch up, against 31. That was an unoptimised build against an optimised one, at a host load over 100,
so it shows only that replay can cost more than the copy of a young store.

## What is left

- A replica that does need a snapshot still copies all of it.
- With more than three keepers, the shards of one that is away move after two minutes, which copies them.
- A child that is forked during the absence is copied.
