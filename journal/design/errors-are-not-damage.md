# An error from the system is not damage

**The problem.** Three keepers that normally ran as their own user were run once as root. At the next start each got `Permission denied` for its newest log segment,
took that for damage, set the segment aside and served. Eighteen accounts that had paid out had their money again. Repair from peers assumes that disks fail one at a time.
Mistakes in ownership, limits and mounts hit every keeper at once.

**The rule.** Only bytes that were read and failed their checksum are damage, as is a file that ends early. Only `ENOENT` is absence, and not even that if a symbolic
link in the path leads nowhere. Anything else stops the program, with the path and the cause.

## What broke it

| Where | Took | For | And then |
| --- | --- | --- | --- |
| A log segment, at the start | any error | damage | cut every shard's log |
| A store's folder, manifest or run | any error | damage | started the shard empty |
| A manifest | a dangling link | absence | deleted all of the shard's runs |
| `format` | any error | damage | overwrote it, even if it was a newer build's |
| `owner`, `view` and the other small files | any error | damage | skipped the check of whose disk this is |
| An entry or a block, while running | any error | damage | rebuilt the store, or dropped the entry and all before it |
| Linking a run into a split's child | any error, such as a full disk | damage | failed the fork. It now waits, like any write |
| Both scrubs | a failed read or `stat` | damage | vacated the segment, or rebuilt the store |
| `twinrun init` | any error, or a dangling link | no cluster, or no waiting authority | wrote a new authority over the old one |
| `twinrun dev` | a keeper's folder that it could not list | an empty one | tried to found the cluster again |
| A volume's serial number in sysfs | a failed open | none | could record a home without it |
| A backup | any error | damage | told the operator so, who might discard it |

I found these by reading. Only the first had been seen to lose data.

## `EIO`

| Option | Verdict |
| --- | --- |
| Damage, as before | One bad sector heals with no operator. But a detached network volume, a controller's reset and a file system that has shut down give `EIO` too, for every read, and often on several machines. Each keeper would discard whole data. |
| Damage if it repeats, or if other reads succeed | Not tried. It is a guess with two thresholds, and an outage can outlast any patience. |
| **Exit** | Nothing is lost, and the peers take over as from any dead keeper. A failed sync already does so. |

The cost is that a keeper with a bad sector stays down until an operator replaces its disk, which the manual told them to do anyway. So does one whose file system
reports its own failed checksum as `EIO`. If such a disk holds the last copy, `ddrescue` makes a copy with zeros for the bad sectors, which is ordinary damage.

## While running

Stored files stay open, so only the scrubs and new files need a descriptor. A scrub that gets `EMFILE`, `ENFILE` or `ENOMEM` on opening a file judges nothing, and tries
again at its next turn. An exit there would let callers stop every keeper by opening connections. A failed write waits and retries, as it leaves no doubt about what is stored.

## What keeps it so

- Opening is split into reading (`read_segments`, `Checkpoints::read`) and changing, which takes the results of the first. So a start that fails has not even raised the format.
- Recovery matches on `Found`, which has no case for an error. `read_part` returns bytes or "too short". No `io::Error` reaches the code that makes a `Damaged`.
- `twinrun-files` decides absence, for all crates. `Path::try_exists` was not enough, as it calls a dangling link absent. `clippy.toml` forbids it and its kin.
- `Disk` has no error but `Damaged`, and the simulator's disk returns that only for a failed checksum. To the simulator, a failed read is a kill.

**Tests.** `crates/storage/src/tests/access.rs` keeps each file and folder in turn from a start, and compares every byte afterwards. It gets a real `EIO` from `/proc/self/mem`.
On real processes, the run as root now loses nothing: all 18 balances stay at 0. I also started three keepers under limits of 5 to 13 open files, and each start failed with that cause.
I expected release 0.4 to lose data there, and it did not.
