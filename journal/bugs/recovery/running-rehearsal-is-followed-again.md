# A keeper of a rehearsal that still runs is followed in an idle shard

**Fixed for one keeper of a rehearsal.**

**Found by** an independent tester (a model), by reading. Release 0.5 had deleted [the check against it](running-rehearsal-wins-idle-shard.md), as it stopped shards in clusters that never rehearsed.

**How it shows.** Copies that [start](copies-that-start-harm-production.md) elect a leader and commit. One of their keepers reaches a keeper of production whose shard has logged nothing since the copy. That one follows it, or elects it.

**Cause.** The receiver took any election that did not conflict with its log.

**Fix.** `crates/replication/src/forks/hearsay.rs` is back, for fewer elections. Copies have no process that their logs list, so a rehearsal begins with an election in which none votes: a *cold start*.
A replica wants a second peer's word for those alone. Release 0.4 doubted every unanimous election, and so stopped the five scripts of `missed_elections.rs`. They pass unchanged.
A voter that has kept running also refuses its vote to two disks of a rehearsal, as it knows that it took no part in their election.

A lineage marks the other elections by listing one supporter, so no format changes. Those that release 0.5 has compacted count as cold starts.

**Cost.** An old disk from before a full restart no longer heals beside one keeper alone. It waits for the third, or to be set aside. A replica that missed a cold start follows one round trip later, and not while it hears only one peer.

**What remains, and why.** Both take two faulty keepers in one shard.

- Two disks of one rehearsal start beside a sound keeper that has restarted. Those are the very disks of a full stop after which one keeper has an old disk, and that must heal.
- Two keepers of a rehearsal that still run reach a sound one. It sees what it would if its clone had voted while it was paused. To refuse would save only its disk, as the two serve without it.

By reading, one keeper is still enough against an empty disk, and with a `recover` in the rehearsal while the shard has no leader.

**Tests.** Six in `crates/replication/tests/model/rehearsals.rs` were expected to fail. Five pass unchanged. The sixth now has the second disk show its lineage first, which is harder, and passes too. Two new ones show what remains.
