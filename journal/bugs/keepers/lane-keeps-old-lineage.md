# A lane kept an old view for good

**Found by** the simulator, in seed 52031469 of `e5e759c`. One keeper never became ready, and a split never began.

**Cause.** After the directory had elected anew, a lane believed its answers only once a second keeper had shown that lineage. Peers' summaries go only to the lane that holds the directory's replica.
Another lane that had missed the one view which that lane passes on heard only the directory's leader from then on.

**Fix.** A lane also believes an answer from a lineage that it knows to be of its own run. Peers send those lists to every lane, and a rehearsal's list shares nothing with production's. It costs nothing.

**Test.** `a_lane_follows_the_directory_to_a_lineage_that_its_peers_have_listed` in `testing/sim/tests/cases/running_rehearsals.rs`.
