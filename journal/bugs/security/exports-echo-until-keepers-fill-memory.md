# Exports made the keepers echo markers until their memory was full

An independent tester (a model) asked for 100 exports at once with a `feed` token, and for 80 in a row while one keeper was paused. Every keeper then grew by about 1 GB a second, with no request open.

A lane took every cut that was not among the last 64 that it had heard of, and passed its marker on to all others. With more than 64 markers on the links, each was forgotten before its echo came, and so they multiplied.
Each new export also took the place of an open one at once, so nothing bounded how many scans began. The archive's markers had the same flaw, with a list of 1,024.

Each marker now carries the lane that made it, and a rising number. A lane passes a marker on only if that number is the highest that it has heard from there, and it never forgets those numbers.
So it passes each on at most once. Backups, exports and the archive share that code, in `crates/keeper/src/lane/markers.rs`, and each of the three has places of its own.

An export gives way to a new one only once it has been read to its end, or has been unused for 3 s. Otherwise the new one is refused before any marker is sent. It is tried again for as long as its caller waits, and then gets 429.
It asks one shard first, so that many exports cannot each hold a place at some shards and all fail.

| Other option | Why not |
| --- | --- |
| A longer list of cuts | It only moves the limit. A keeper can be paused for any time. |
| A count of hops | It ends, but each hop multiplies the markers by the number of lanes. |

These are runs at ten times the tester's sizes, one each. They had a dev build, three keepers with an archive on four cores of a busy host, and a watcher that would kill the keepers at 1,000 MB. Each keeper began at about 80 MB.

| Run | Peak memory of the keepers | Elections | Answers |
| --- | --- | --- | --- |
| 1,000 exports at once, which each wait 5 s and never ask for their second page | 266, 233 and 233 MB | None | 16 got 200, and 984 got 429. A backup that was begun meanwhile succeeded |
| 800 in a row, with a keeper paused for those 14 s | 233, 89 and 329 MB | Two, in the shard that the paused keeper had led: one in the pause, and one after it | All were read to their end |

The cost: a reader that abandons more than eight exports in 3 s now waits for a place. The markers' form on the links has changed. A lane keeps one number for each lane of each keeper process that has begun a cut.

Tests: `a_burst_of_exports_ends_and_the_excess_is_refused` in `testing/sim/tests/cases/exports.rs`, and `no_marker_is_passed_on_twice_although_its_cut_is_forgotten` in `markers.rs`.
