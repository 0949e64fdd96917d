# Many keepers

## The questions for separate machines

One host has cores for three busy keepers, and its links cost almost nothing. So it cannot answer these.

1. What holds twelve keepers with 24 shards at twice the rate of three: their lanes, their packets, or the limit on open calls? And what does each cure gain by itself?
   This needs twelve keepers, with enough workers and generators for 600,000 a second.
2. With those cures and default settings, what do twelve keepers commit against three, and against the old build? Does the house account's shard split in an overload?
   This needs the same machines.
3. Do 24 keepers commit 600,000 a second? That needs twelve more, for a few runs.
