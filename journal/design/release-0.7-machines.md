# Release 0.7 on separate machines

## The questions

One host has cores for three busy keepers, its links lose nothing, and its processes cannot lose power. So it cannot answer these.

1. Why did one overload of 24 keepers leave 13,001 payouts `unknown`? It showed in no smaller cluster, so this needs 24 keepers, and the reasons that the effects are listed with.
2. What do 3, 12 and 24 keepers commit with the release build? Earlier figures had no LTO and no recorded profile. This needs the same machines.
3. Do 600 workers and 40 million accounts hold 120,000 a second for 5 minutes, through a paused worker, a corrupt one and a keeper's loss of power? This needs half of those keepers.
4. Do five replicas in three zones lose nothing when two keepers, a zone or all keepers lose power? This needs six keepers, and a few workers in each zone.

## The tail of an overload

See [the causes](../bugs/keepers/refusals-starve-busy-payers.md). With 24 keepers at 800,000 a second, the p99 of answered calls was 6.1 s before the fixes, 5.1 s with the first, and 1.9 s with the first two.
