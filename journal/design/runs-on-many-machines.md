# Release 0.5 on many machines

## The questions

One host cannot answer these, as its links cost almost nothing and its cores are shared by all roles.

1. With a real round trip, how far are 3 keepers at 120,000 a second from the floor? Lanes on a beat were tuned on one host. The smallest cluster is the reference one: 88 cores.
2. Do 12 keepers commit three times what 3 do? One host has cores for 3.
3. Do 600 workers and 40 million accounts hold 120,000 a second through a paused worker, a corrupt one and a keeper's loss of power? A worker needs about a tenth of a core there, so the same machines can run 25 each.
4. The first such run refused a fifth of its calls. Was that the keepers' pings to idle workers? They cost little on one host, where no packet passes a tunnel. This needs the same machines.
