# Forced recoveries beside splits paid once twice

**Found by** a load that an independent tester (a model) wrote. It splits shards, loses two disks and recovers, round after round, and then repeats the callers' keys.

**How it showed.** Of 19 runs, 17 passed. In one, a payout went out twice. It came from a credit that an outcome handler had sent, and four shards had been recovered, among them a parent and its new child.
In the other, one atomic call had two lines as half done, one with its debit and one with its credit, so it seems to have run twice. Two earlier runs had a credit with no debit that was not listed.

**Cause.** Not found. None came back in runs with more diagnostics. The repeat of a lost call that no list holds up is the likeliest.

**Open,** with no test, as nothing reproduces it.
