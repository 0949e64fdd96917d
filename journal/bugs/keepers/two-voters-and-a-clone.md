# With two voters, a clone and a power cut gave two proofs that contradict

**Found by** a model that designed shards with five replicas, and compared its rules with those of three. It showed the hole on the real consensus code. Nobody tried it on real processes.

**How it showed.**

1. A and B are the only voters. B leads, sends C its nomination, and loses power before it has synced that entry.
2. A is cloned. C wins unanimously with the clone and the restarted B, and promotes itself and the clone.
3. The first process of A wins with B under the membership "A B", and commits other entries.

**Cause.** After a unanimous election, the winner waited only for the supporters that its membership listed as processes. Those could help a clone's twin to a majority.
The restarted B was not listed, so nobody waited for its disk. But two electors can also elect by any of their processes, and B's disk still said that A and B were the only two.

The model checker missed it, as the path needs a leader that sends an entry before it has synced it, a change, a restart, a clone and two elections. No search had all of those.

**The first fix was half of one.** It had the winner wait for all its supporters if its log had lately had only two electors. But the membership "A B" need not be in the winner's log at all.
Under "A B, standby C", the leader drops C, and only the first process of A gets that entry. C and a clone of A's earlier disk then go on as above. A second scripted test showed that, with the first fix in place.

**Fix.** The winner waits for the disks of each *pair*: two that are the only electors of a membership, or the only voters beside one standby. It looks at every membership that it does not know to be outdated.
It does not wait for a disk that has replaced one of those. That keeper is the faulty one, so the other's disk is enough, and a cold start need not wait for a new disk to copy the shard.

**Test.** `two_voters.rs` in the model checker has both paths. `model-pair-restarted.patch` takes the rule out, and `model-pair-to-be.patch` leaves the first fix.
