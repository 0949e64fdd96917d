# Journal

Each entry gives a problem, how it showed, the options with their numbers, what failed, and the choice. An entry describes the code of its time. [The manual](../docs/internals/README.md) describes today's.

## Bugs

Each file is named after its symptom.

| Folder | Area |
| --- | --- |
| [clients](bugs/clients) | The Python, TypeScript and Rust clients |
| [effects](bugs/effects) | Payouts, services and settlements |
| [history](bugs/history) | History and the change feed |
| [interfaces](bugs/interfaces) | The HTTP API and the command line |
| [keepers](bugs/keepers) | Elections, disks, links and overload |
| [recovery](bugs/recovery) | Backups, copied disks and forced recovery |
| [security](bugs/security) | Tokens and certificates |
| [sends](bugs/sends) | Sends and timers |
| [splits](bugs/splits) | Splits |
| [stored-data](bugs/stored-data) | Reading stored data with a new build |
| [tests](bugs/tests) | The tests and their tools |
| [upgrades](bugs/upgrades) | Upgrades |
| [workers](bugs/workers) | Workers, crews and handlers that misbehave |

## Decisions and measurements

- [Where the time goes at full size](design/where-the-time-goes.md)
- [One rule of seats for every size of shard](design/seats.md)
- [Five replicas](design/five-replicas.md)
- [What protocol 9 holds](design/protocol-9.md)
- [Atomic calls](design/atomic-calls.md)
- [The rate of atomic payments](design/atomic-rate.md)
- [Checking atomic calls from outside](design/checking-atomic-calls.md)
- [Atomic calls that a forced recovery leaves half done](design/half-done-calls.md)
- [Reads of several entities beside atomic calls](design/reads-beside-calls.md)
- [Reads that are exact in any order](design/reads-in-any-order.md)
- [Backup](design/backup.md)
- [The continuous archive](design/archive.md)
- [The warm standby, and the time of a restore](design/standby.md)
- [A base that outlasts its keeper](design/resumed-bases.md)
- [Disks that forget what the archive has](design/forgotten-commits.md)
- [A claim waits for a cut](design/held-claims.md)
- [What the archive costs the main job](design/archive-cost.md)
- [Restoring to before a payout](design/restoring-past-payouts.md)
- [The baseline](design/baseline.md)
- [The time of a first build](design/build-time.md)
- [The figures before many keepers](design/figures-before-many-keepers.md)
- [Floods of every route](design/floods.md)
- [The parts of a leader](design/parts-of-a-leader.md)
- [The shape of the manual](design/the-manual.md)
- [Measuring without fooling ourselves](design/benchmark.md)
- [Telling a bad machine from a bad handler](design/blame.md)
- [Clients that trust the keeper less, and a dashboard that diagnoses](design/callers.md)
- [Cancelling a key, and telling callers about bounces](design/cancel.md)
- [Cancelling a timer](design/cancelling-timers.md)
- [Chaos: the independent check](design/chaos.md)
- [The client, and the HTTP API on top of it](design/client.md)
- [One machine's clocks](design/clocks.md)
- [Denials that only a forced election has proven](design/unproven-denials.md)
- [What a replica spends on a commit](design/commit-cost.md)
- [Storing each commit's history](design/commit-history.md)
- [Commit](design/commit.md)
- [Comparing the senders of effects](design/comparing-senders.md)
- [One rule for stored data](design/containment.md)
- [What one copy of a handler costs](design/cost-of-a-copy.md)
- [What the fixes since release 0.3 cost](design/cost-of-the-fixes.md)
- [Fewer packets and fewer waits between leaders and crews](design/crews.md)
- [A dashboard that does not take a commit for a payment](design/dashboard-findings.md)
- [Containing a request that takes down its workers](design/deadly-requests.md)
- [Settling an unknown effect by a lookup](design/effect-lookups.md)
- [A salt for effect keys, and keys with spaces](design/effect-salt.md)
- [Effects: attempts, expiring claims and pacing](design/effects.md)
- [Elections that tied again and again](design/election-ties.md)
- [An error from the system is not damage](design/errors-are-not-damage.md)
- [Where the manual promises less than Twinrun set out to](design/exceptions-in-the-manual.md)
- [The executor, and what a copy costs](design/executor.md)
- [What a start may trust after a failed sync](design/failed-syncs.md)
- [A disk from a rehearsal](design/forks.md)
- [A keeper that is given its shards back](design/handing-back.md)
- [Keeping a degraded keeper out of the lead](design/slow-leaders.md)
- [A restart that keeps its vote](design/vote-records.md)
- [Vote records with no switch](design/vote-leases.md)
- [Keeping handlers from going around the runtime](design/handler-boundary.md)
- [Telling one cluster's history from another's](design/histories.md)
- [Holding the log for a keeper that is away](design/holding-the-log.md)
- [A home for each disk](design/home-of-a-disk.md)
- [Conditional requests, without entity tags](design/http-conditions.md)
- [HTTP at the peak](design/http.md)
- [Batches over HTTP, in the clients and from files](design/batches.md)
- [HTTP/2 lookups against real servers](design/http2-against-real-servers.md)
- [Bounding the memory for IDs](design/id-cache.md)
- [Cold rows: states as a cache, and an ordered table on the disk](design/cold-rows.md)
- [Long runs: an hour, cards, and 30 million entities](design/long-runs.md)
- [The ordered table: distant timers and names](design/ordered-table.md)
- [Where a keeper's time goes](design/keeper-speed.md)
- [What a leader spends on a commit](design/leader-speed.md)
- [A leader's cache misses, and a profile that never saw a keeper](design/leader-cache-misses.md)
- [A leader that works on batches](design/leader-batches.md)
- [Which known losses are limits](design/limits.md)
- [Load must not move the lead](design/load-and-leaders.md)
- [Making sure that stored data comes back](design/lossless-state.md)
- [What a message and an entry cost](design/messages.md)
- [Opening the data of release 0.1](design/migration.md)
- [What a move does to elections](design/moves-and-elections.md)
- [The whole cluster on one host](design/one-host.md)
- [One budget for a shard's work](design/budget.md)
- [One quota for stored sends](design/send-quota.md)
- [Rebuilding off the lanes, and full disks](design/rebuilds-and-full-disks.md)
- [Refusing an overload](design/overload.md)
- [Prior work: what we take and what we reject](design/prior-work.md)
- [One path for everything that leaves a shard](design/proofs.md)
- [The Python and TypeScript clients under load](design/python-and-typescript-clients.md)
- [Queues and stalls on one host](design/queues-and-stalls.md)
- [Slow spells, and lines that stand](design/slow-spells.md)
- [Queries](design/queries.md)
- [Listings and exports of states](design/listings.md)
- [Reads](design/reads.md)
- [`recover` takes a roll call, and nothing erases what it gives up](design/recovery-roll-call.md)
- [One hold after every possible loss](design/one-hold.md)
- [Two replaced keepers that start again](design/replaced-keepers.md)
- [Restarts, repairs and moves are one operation](design/recovery.md)
- [Evidence for a final rejection](design/rejections.md)
- [The measurements of release 0.7 on one host](design/release-0.7-figures.md)
- [The measurements of release 0.2](design/release-0.2-figures.md)
- [The measurements of release 0.1](design/release-figures.md)
- [Applying an entry where it lies](design/replica-cost.md)
- [Trying to halve what an entry costs](design/cheaper-entries.md)
- [A vote belongs to a process, and membership is logged](design/replication.md)
- [A request is serialized once, and a model is read back](design/requests-are-serialized-once.md)
- [A restore says whether it replaces its cluster or copies it](design/restore-kinds.md)
- [Review](design/review.md)
- [A rollback that strands nothing](design/rollbacks.md)
- [One check for all the workers that restart together](design/shared-check.md)
- [Fields that an old build carries along](design/carried-fields.md)
- [Rolling upgrades](design/rolling-upgrades.md)
- [The roofline on separate machines](design/roofline.md)
- [Salvaging a split that has lost commits](design/salvaging-splits.md)
- [Real machines](design/scale.md)
- [The first pass of the fault scenarios](design/scenarios.md)
- [Closing the gaps in the replicas' check of order](design/send-order-gaps.md)
- [Finding several bad workers at once](design/several-bad-workers.md)
- [Shared data](design/shared-data.md)
- [Indexes](design/indexes.md)
- [Simulation, and the checks behind it](design/simulation.md)
- [One simulation in which everything meets](design/one-simulation.md)
- [Splitting by a fork](design/splits-by-fork.md)
- [Splitting a shard that serves](design/splits.md)
- [Callers that stall](design/stalling-callers.md)
- [What to do about a late copy](design/stalls.md)
- [Forgetting keys without running one twice](design/dated-keys.md)
- [Taking old history off the keepers](design/cold-history.md)
- [Telling the archive from an empty folder](design/archive-identity.md)
- [Telling the archive from an outdated copy](design/outdated-archive.md)
- [Deleting an entity](design/deletion.md)
- [One disk read for a new key](design/one-read-for-a-new-key.md)
- [Storage: the log, state and IDs](design/storage.md)
- [A list of what releases have stored, and one way to add fields](design/stored-formats.md)
- [Sends as streams](design/streams.md)
- [A node's surroundings](design/surroundings.md)
- [The tail on one host](design/tail-latency.md)
- [Release 0.3 on separate machines](design/release-0.3-machines.md)
- [Release 0.5 on many machines](design/runs-on-many-machines.md)
- [Many keepers](design/many-keepers.md)
- [Release 0.7 on separate machines](design/release-0.7-machines.md)
- [Runs of the simulator and of chaos](design/test-runs.md)
- [The beat, and cores of their own](design/the-beat.md)
- [A carrier for the links, and what makes the tail](design/the-carrier.md)
- [A bound on each pass](design/bounded-passes.md)
- [Threads and batches](design/threads-and-batches.md)
- [Threads and links](design/threads-and-links.md)
- [Import cycles within a crate](design/import-cycles.md)
- [A Helm chart](design/kubernetes.md)
- [Who did it](design/who-did-it.md)
- [Traces, metrics by handler, and workers' health](design/traces.md)
- [Work that was set aside](design/work-set-aside.md)
- [The worker process](design/worker-process.md)
- [What a worker spends](design/worker-speed.md)
- [What workers cost on a beat](design/workers-on-a-beat.md)
- [A cheaper copy, and why it is not run in stages](design/copies-in-place.md)
- [One layer of runtime calls for every language](design/runtime-by-name.md)
- [Callers, parts of the feed, work on every entity, and the cards mix](design/round-payments.md)
- [Handlers in TypeScript](design/typescript-engine.md)
