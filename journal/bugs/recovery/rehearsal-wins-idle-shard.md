# One disk from a rehearsal won a nearly idle shard

**Found by** the simulator, in three seeds, after which it was made to leave such rehearsals out. A model that tested release 0.3 showed it on real processes.

**How it showed.** One keeper booted on a rehearsal's disk, and a confirmed balance of 101 read 2100. It took a rehearsal or a production with two voters, or a keeper
that started on an early copy of the rehearsal's disk and then on a late one.

**Cause.** A candidate counted one voter that lacked its last election, and took a peer's term for evidence that it had voted. But take two voters A and B. In one world they
restart, elect and commit, and B is put back on its disk from before. In the other, that disk is production's, and the rest is a rehearsal. The disks are the same in both, byte for byte.
A's log must win in the first and must not in the second, so no rule on logs serves both.

**Fix.** A process doubts the elections that it finds on its disk until a peer has shown them, or has shown itself to be the faulty keeper. Until then it does not win, and the status names the peer.
That rule is from the work that was set aside, `8e97e64`, whose `journal/witnesses.md` has the options that lost. It left two holes, which are closed here.

| Hole | Fix | Rejected |
| --- | --- | --- |
| An election that came to nothing was allowed to win unwitnessed, as a power cut alone leaves one on a single disk. An early copy of a rehearsal's disk so gave its election to a sound log, which then was a witness for the late copy. | The replica drops that election once every other elector has voted in a later term without it. Nobody can have committed under it, or can any longer. | Asking the witness to show the election as established: a power cut just after the first promotion leaves the same disks. Sending the entry only together with the next: a torn write parts them. |
| A rehearsal's process that still runs has been witnessed by its own peers, and could win with two sound voters. | Two voters that both lack the last election never count, as in release 0.3. | |

One case stayed open, as it was in release 0.3: a rehearsal that is still running when its network is joined to production's. Its leader needs no election, and to a follower it looks like the
real leader seen from an old disk. With two voters, a candidate of that rehearsal looks like a sound one too. A follower would have to ask a third keeper before it took an election that it does not know.
It [now does](running-rehearsal-wins-idle-shard.md).

No message says to empty a disk any more. They say to set it aside, as the operator may choose the wrong one.

**Cost.** An old disk stops a shard until an operator sets it aside, if it predates a unanimous election that only one other keeper holds, and that keeper has restarted too.
A power cut in the middle of a unanimous election costs one more election.

**Tests.** `a_disk_from_a_rehearsal`, `two_copies_of_a_rehearsals_disk` and `a_rehearsals_keeper_that_still_runs` in the model checker, which now runs the real lineage checks, and the scripts in
`testing/sim/tests/cases/rehearsals.rs`. `model-unwitnessed.patch` and `model-bare-election.patch` take the rules out.
