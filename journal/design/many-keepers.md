# Many keepers

## The questions for separate machines

One host has cores for three busy keepers, and its links cost almost nothing. So it cannot answer these.

1. What holds twelve keepers with 24 shards at twice the rate of three: their lanes, their packets, or the limit on open calls? And what does each cure gain by itself?
   This needs twelve keepers, with enough workers and generators for 600,000 a second.
