# Two replaced keepers that start again

**The problem.** C is cut off, so A and B demote it. Both die, and `recover` goes on from C with two new disks. The original A and B then start again, and
[serve their old data](vote-leases.md#what-a-second-engineer-found). Their membership lists only the two of them, so their unanimous election asks nobody who knows of the recovery.

**The two runs.** A and B see the same if C has simply died and they have both rebooted. No rule can serve in one run and not in the other, so one of the two has to go.
The manual promised that *either* survivor can restart, and that a restarted keeper votes again only while both other voters run. It never promised that both can, and a shard that stops with three voters has always waited for all three.
But both could, and six of the simulator's scripts counted on that. They now start the third keeper too, or restart only one.

**The rule.** An election in which no listed process takes part needs three nodes.

| Option | Verdict |
| --- | --- |
| **Three nodes, if no listed process votes** | Chosen. A recovery keeps at least one of any three, and that one refuses. It reads no clock. |
| Never drop a demoted keeper from the electors | Not built. Neither survivor could then restart, which is promised. |
| Leases, and a `recover` that outwaits them | [Built and reverted](vote-leases.md). |
| Stop the originals once a newer node or client reaches them | Not built. They serve until then, and a rehearsal's client could stop production. |
| Every holder must vote, and not any three | Not built. It would also wait for a dead keeper whose successor is there. |

## What the third vote must mean

- **The third keeper must hold the recovery.** Voters used to be promoted once two held its entry. In a move, a fourth holder could then still vote for the originals. A recovery now waits for all its supporters, as a founding does.
- **The originals must not outvote it.** If their replacements are down, C hears two peers that agree and conflict with it. It used to take itself for a rehearsal's disk, and to vote as an empty one.
  That elected the originals even if they had never demoted C. My first guess was to discount every log that a recovery gave up, but production looks so to a rehearsal that has run `recover`.
  A rehearsal parts from production earlier, at the election that starts its copies, so only a log that parts at the recovery itself is exempt.

On real processes, with C paused and with C running, the audit found 60 violations in each run before the change. After it, the originals answered 0 of 12 reads, and both audits were clean.

## What it costs

If the third keeper is down and the other two restart at once, their shards wait for it, on any disk, or for a `recover` that loses nothing. Before, they served if the third had been demoted in time.

## What remains

A replaced keeper whose process never ended is a listed process. Beside the other original, it sees what it would see if C had died and its peer had rebooted, and that must serve.
This is the running clone of the guarantees, and `recover` tells the operator to end such processes. With vote records, a restart within five minutes counts as the same process.

The third keeper knows of the recovery only by its disk. On an empty one it votes for the originals, which served old balances in a test.
They see what they would after a power cut in which the third lost its disk, and that must serve too.

A review ran the changed scripts and their old forms against seven faults that were planted in the check for witnesses. With that check turned off, the old script of a disk that predates the election failed and the new one passed,
as two voters now wait on any disks. It now also asserts the stop while the third keeper runs. Every fault that the old scripts caught is caught by the new ones.

**Tests.** `two_keepers_that_a_recovery_has_replaced_do_not_serve_when_they_start_again` and `two_keepers_that_restart_together_go_on_with_the_third_or_an_operator` in the simulator, and `model-replaced-pair.patch`.
