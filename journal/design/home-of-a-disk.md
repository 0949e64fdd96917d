# A home for each disk

## The problem

Four of the README's losses came from rehearsals: copies of the disks and the credentials that ran as a cluster of their own. Their proofs are valid in production. Release 0.4 guessed
which run a message was from, by witnesses and timeouts. Each guess left a case open, and together they caused six of the listed stops in clusters that never rehearsed.
No message can tell the two apart, as a copy takes every secret and identifier along. Only the place of the files differs.

## The rule

A data directory records facts about its place. It is at home while each recorded fact holds. A fact that appears later raises no alarm, and one that vanishes does, as a copy
may have been put where it cannot be read. Away from home, a keeper starts only if its peers and the directory's keepers all answer from their own homes, and its original has not answered.
It is then the one faulty keeper that replication already allows for.

| Option | Verdict |
| --- | --- |
| A flag that says "this is the original" | Rejected. A copied unit file repeats it. |
| The machine's name, the path, the device number or the file system's UUID | Rejected. The first three change when a volume moves, and the last is copied. |
| The birth time without the inode | Rejected. Two folders that are made in one tick have the same. The inode is left out only on overlays and FUSE, which may renumber. |
| Admission by a commit in the directory | The first plan, and not built. After a full stop the directory needs the moved disk's vote to elect a leader, so one moved disk would need an operator. Asking the peers needs no new stored state either. |
| Admission by a majority of peers | Rejected. The silent one may be a second copy. So a moved disk waits for an operator while a peer is down. |
| Admit a copy as soon as its original falls silent | Rejected. Copies in reach would replace production's keepers one by one in a rolling restart. A copy that has met its original waits for an operator, or for its own restart. |
| Give a copy a new timeline in place | Rejected. Proofs name the timeline, and open effects must be put in doubt at one cut, which is what a restore does. So `disk copied` opens the copies under new credentials, with no workers, and takes a backup. |
| `twinrun dev` vouches for a copied folder | Rejected. The copy would share its token and its effects' keys with the original. It prints the command instead. |

The plan expected the directory's refusal of a join to keep a keeper from voting on a peer's machine. It does not, as a volume that only moves is at home. The same gate therefore holds a keeper
whose machine has changed. Its first form ignored peers with empty disks. By reading, a first founder could then wait for peers that waited for its view. No test showed it, as local clusters name each machine after
its keeper, and one run on other names won the race. Such peers now count.

## What was measured

On real processes, copies of all three folders answered 503. So did all three keepers on a copy of an ext4 image, while the original image started on another loop device under another name.
A loop device's identity is its backing file's. Serial numbers of NVMe, SCSI, RAID and LVM were tested only against a made-up sysfs tree, and no cloud snapshot was tried.

Hearsay and the checks of runs were then deleted: 638 lines out of the crates' sources and 82 in. The guard, with its commands and unit tests, put 1,291 in and took 93 out, so the product grew.
Five expected failures passed unchanged, and the sixth lost its subject. 3,000 random seeds passed, and 1,500 more with `--copied-disks`. `copies-admitted.patch` failed each of the first four seeds. A first planted bug, in which copies
admitted each other unless one was on probation, was not caught in four minutes. It lets in one copy at a time, which is safe.

## The originals

An original that was left behind is still at home. On real processes, three disks were moved in turn and the keepers then restarted on their old paths. They served at once, and all 24 accounts lacked confirmed deposits.
So a disk that its peers admit now draws new disk IDs, as a fenced one already could. The last original's log then fences the other two, and the same run answers 503.
The price is that a moved disk beside an empty one needs `recover`, which loses nothing. In a trial that moved disks at restarts, without regard to the other faults, 20 of 514 seeds stopped so, and none had before.
With copies only on the one faulty keeper, 800 seeds passed. Disks that an operator calls moved keep their IDs, as two new ones in a shard elect nobody.

## What remains

Copies that keep their serial numbers, that predate 0.5, or that an operator calls moved, start. Without the deleted checks they harm production more easily than before.
The originals of disks that an operator calls moved can still start as old disks. If both voters restart and one lacks their election, the shard still waits.

## Addresses

Defaults reached the first two of those. On real processes, copies of release 0.4's disks started at other addresses under this build, and confirmed a deposit for production's token. That is the
usual way to rehearse this very upgrade. And the virtual disk of the test machine gives the fixed word `overlayblk` as its serial number.

| Option | Verdict |
| --- | --- |
| A directory with no home waits for an operator | Rejected. It adds a step to every upgrade, and does nothing for serial numbers. |
| Every start first looks for its original | Rejected. Each restart would wait for silent peers, and copies that start out of reach would pass. |
| The address is part of the home | Rejected. A new address would count as a replaced disk, and release 0.4 recorded none. |
| A keeper whose address differs from its saved view's starts only beside a running keeper | Chosen. Every release has saved that address. The same copies now answer 503. |

Copies at production's own addresses still start, but those addresses then lead them to each other, and not to production. The port of a loopback address is left out for `twinrun dev`.
