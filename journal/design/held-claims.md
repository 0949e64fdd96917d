# A claim waits for a cut

## The problem

An effect waited until the archive had its issue. That is enough for a restore, which makes every open effect unknown. But disks that were rolled back to a time after the last cut
[looked like a restart](forgotten-commits.md#what-is-left), and sent again the effects whose claims they had lost. With the archive down, the bank paid one twice.

Whatever a cluster last stores before it sends must be in the archive, and a cluster that restarts from just that state must doubt the effect. A claim already means that.

## Options

Only the last was built. The others were weighed by reasoning.

| Rule | Why not |
| --- | --- |
| A restart makes open effects unknown | A full stop would leave a whole backlog to be settled by hand. |
| A logged reservation waits for a cut, the claim follows, and a restart makes reserved effects unknown | It names no worker that could testify. Two keepers that restart together would leave a second of payouts unknown, where they leave none now. |
| The leader writes its last index to the archive before each claim | A write for each shard and batch, a second protocol beside the cuts, and the wait for the issue would stay. |
| Claim under the service's limits, and deliver at the cut | A limit of 50 in flight would pass 50 a second. A rate would come in bursts, and a pause, a `Retry-After` or an open breaker would be a second late. |
| Claim ahead, and apply the limits at delivery | Chosen. It needs no new log item or row, and without an archive nothing is held. |

## Details

| Question | Answer |
| --- | --- |
| How many are claimed ahead? | Twice what was delivered between two cuts, and at least twice the shard's share of the service's limit or pace, or 4,096. Too few cost a cut or two, and too many are withdrawn and claimed again. Neither is unsafe. |
| What ends a claim that an outage outlasts? | Its leader reports it as handed back after 10 s. That is safe, as only that leader's memory has the proven claim. It also withdraws at a pause, when the worker is gone, and when its keeper begins to stop. |
| And after a change of leader? | The new one asks the worker, which has never seen the token and destroys it. |
| What became of the lease of 30 s? | A fenced cluster gets no cut, and a claim expires, so it is gone. |
| And of the forced recovery's unknown effects? | A lost claim that was used is now a lost archived commit, so that rule is gone too. |

The price: a leader and a worker that crash together leave unknown what the one held for the other, and a site that loses power leaves about a cut's worth of payouts unknown, and not only those at the bank.
No rule can avoid that, as the disks are then the same as after a rollback.

## Measured

A debug build on four cores of a host with a load average of over 100, with seven shards, a cut each second and a bank that takes 100 ms. Each ran once.

| Run | Payouts that reached the bank in a second | Unknown |
| --- | --- | --- |
| 3,000 a second for 20 s | 3,000 | 0 |
| The same, and a keeper is killed | 3,000, but for 1,998 and 4,002 | 0 |
| The same, and a worker is killed | about 3,000 | 391, all of which the bank had received |
| 600 a second, with 50 in flight, and no archive | about 410 | 0 |
| The same with an archive | 54, 110, 210, and then about 420 | 0 |
| 600 a second, limited to 400 | about 380 | 0 |

The story that paid twice now pays nothing in the outage, and once after the rollback. The simulator checks each request against the claims in its cuts, and 600 seeds pass. The planted bug `unarchived-effects` fails 18 of 20.

## A shard that is down

A cut must fit together across all shards, so one shard with no leader used to stop every cut, and with them all effects.

| Option | Why not |
| --- | --- |
| Give the silent shard its head from the cut before | The others have since taken its sends, so the cut does not fit together. |
| Take its head from a surviving follower | That may lag what its leader acted on, and there may be none. |
| A *partial* cut, which releases effects and is never restored | Chosen. A restore already lists the effects that came after its cut. |

The price: if the site is lost while a shard is down, the payouts since are conflicts to be booked by hand, where before they had not been made.

- A rollback restarts every shard, and may show only in the silent one. So a shard that has restarted since the last cut is left out of a partial one.
- An archiver that alone cannot reach a shard would write partial cuts for ever, and nobody would take over. So after a partial cut every keeper tries for a whole one.

Three times, two of five keepers were killed under load, just after a split was ordered, and the site was lost 17 s later. The other shards had paid 172, 130 and 176 in the last 12 s.
Each restore hid no payout, and repeating every key paid none twice. Without partial cuts, the test of a shard that is down waits in vain for its payout.

## A rollback to before the archive

A test took a snapshot of all disks while 148 payouts waited, turned the archive on, let them be paid, and put the snapshot back. The bank paid all 148 again.
Leaders went by the logged policy, which those disks lacked, and sent before an archiver had logged it anew. With a limit on the service none was repeated, which hid the fault at first.

A keeper that runs an archiver now holds claims whatever its view says. The policy still covers the keepers that lack the flag.
The price is that `--no-archive` no longer lets effects go while keepers have `--archive`. That had been a race of up to 200 ms with the archiver, which logs the policy again.

## A claim that is held across a base

After a gap, a restore listed the effects whose claims follow the new base. A review found that one could be claimed just before that base, be sent at the cut that names it, and so be missed.
That race was not seen in a run. The list now has every effect that is open in the base.

The same review ran these on real processes, with about 150 payouts a second and a bank that lost some answers. Each was restored to its last cut and to an early one, and every key was repeated. None hid or repeated a payout.

| Story | Payouts at risk |
| --- | --- |
| Disks go back to a snapshot, while the workers live and the archive is down | 75 held claims were used after the snapshot |
| The same with the archive up | 234 |
| Two of five keepers are down, and return | 1,071 in 6 s of partial cuts |
| They lose their disks, and `recover` follows | 322 |
