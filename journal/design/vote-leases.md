# Vote records with no switch

**This design is commit `e73f49ef`, which was [reverted](#why-it-was-reverted).**

**The problem.** [Vote records](vote-records.md) were off, as two stories lost commits: a record was put back in place beside an old disk, and two keepers that `recover` had replaced were started again.
That entry says that no rule can tell those from a plain restart. That is so for the two keepers. But one story needs a record that files can restore, and the other a recovery that is quicker than the record's life.

## Where the record lies

| Option | Verdict |
| --- | --- |
| A file on a tmpfs | Any tool can write an old one back in place. |
| A parent process that outlives the keeper | Not built. systemd and container runtimes end it together with the keeper. |
| The kernel's keyring | Not built. Each store would be a system call on a commit's path. |
| **A System V segment** | It has no path, a store is a write to memory, and its count of attachments serves as the lock. |

## The lease

A restarted process must be in touch with its group again within 30 s of when its replica last was. `recover` waits until its source has had no leader for 35 s, if two electors are missing.

- Renewal at each store, as before, would let a keeper that is cut off keep its lease for ever. Renewal by any message would let one that wakes renew it from its socket. So only contact that lasts 1.5 s counts.
- A check at the start alone would let a process resume, be paused, and vote after the recovery. So it is made before each message, until the first renewal.
- A replacement on the same machine overwrites the record, so `recover` does not wait for that one.

The model of this has 25,266 states. 1,500 simulator seeds passed, four in five with records. On real processes, an old disk beside a current record or none, and two replaced originals with their records, each answered 0 of 12 reads, with a clean audit. With an intact disk it was 12 of 12.

## What it costs

- A keeper that reboots or loses its disk within 30 s of another's death stops their shards. That was 1.5 s. The simulator's scripts still run without records, but for `two_of_three.rs`. Run once with them, 15 of 296 failed. By reading, those count on the early demotion, or on a unanimous election after a kill.
- A stopped keeper whose machine is reverted with its memory inside the lease keeps its vote, if the hypervisor moves the monotonic clock forward and the peer missed its later process.
- A drill that starts on production's own disks and machines within the lease is a plain restart, and leaves no mark in the lineage. A script then put two disks back, and the third brought back the drill's deposits. With 31 s before the drill, they were refused as before.

## The time to serve is still open

`keeper-pairs` ran once, as a release build on 4 cores at 18,000 calls a second, which overloaded them. Five of nine pairs missed 2 s.
Four said "never", which is only the scenario's patience of 4 s. No replica gave up its vote or installed a snapshot.
In two restarts, every replica had its vote within 0.2 s of the ports' opening, and the directory served by then. A busy shard took 3.2 to 3.3 s, which fits the replay of its log.

Smaller checkpoints bear that out. These are single runs with one shard, 100,000 accounts and 10,000 calls a second, on 4 cores of a busy host:

| A checkpoint every | The six pairs with a restart | Keepers' CPU seconds for 1,000 calls |
| --- | --- | --- |
| 128 MiB | 2.2 to 3.9 s, and one over 4 s | 0.056 |
| 32 MiB | 0.9 to 1.7 s, and one of 3.4 s | 0.048 |

The processor time includes the replays, so it does not show what a payment would pay in a steady state with many accounts. The size stays at 128 MiB until that is measured.
A profile of one restart was flat: no function had over 5% of the busiest lane's time.

## What a second engineer found

Each story replaces two keepers on new machines and commits. It then pauses the third, starts both originals at once, and audits each request and answer. "Loses" means 12 of 12 reads from old data.

| The replacements | No records | Leases | Mended leases |
| --- | --- | --- | --- |
| Are empty, and the survivor was cut off 22 s before the two stopped | loses | loses | clean: `recover` counts from each replacement's start too |
| Are copies that `disk moved` admits | clean | loses | clean: they start 35 s after the command |
| Are copies that pass for the originals | clean | loses | not mended |

The last copies look like two machines that have rebooted. To cover them, every unanimous election after two reboots would have to wait 35 s.

## Why it was reverted

The last story is harmless without leases, and a copied disk must stay as harmless as it was. So the leases went, and with them the two mends, which are commit `970c802a`.
The first story therefore lost again, until [another rule](replaced-keepers.md) ended it.
