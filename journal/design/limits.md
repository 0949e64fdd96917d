# Which known losses are limits

## The problem

Release 0.4 listed 23 ways to lose data or answer wrongly. A list that mixes bugs with facts of the world never empties, and hides the bugs. But calling a bug a limit is the cheapest way to shorten it.

So a line may move to the guarantees on one test only: there are two runs that give the cluster the same inputs, and need different outputs. Moving a line fixes nothing.

## The six that moved

| Line | The two runs |
| --- | --- |
| [Paid after a closing](../bugs/effects/paid-after-refund.md#why-the-last-case-has-no-fix) | The bank drops the request, or pays it a day later. It says nothing in either. |
| [A key reused after a restore](../bugs/recovery/restore-branch-reuses-key.md#what-has-no-fix) | The lost cluster sent this request under the key, or another. The backup is the same. This is a limit of a plain backup only: a restore that also has the later log can tell. |
| [A proxy decodes `%2F`](../bugs/interfaces/recall-behind-proxy.md#what-no-keeper-can-fix) | The caller asked for `a%2Fhistory`, or for the history of `a`. The keeper gets the same bytes. |
| [Acting through `main`](../bugs/keepers/acting-through-main.md) | A store to the heap puts a payout on a channel, or a line in a logger's queue. Neither makes a system call of its own. |
| [Damaged texts](../bugs/keepers/one-keepers-memory.md) | A keeper's counter is 7 because that many calls came, or because a bit flipped. No other machine has the number. The same holds for why a leader is overloaded, or cannot reach a crew. |
| [Padded keys](../bugs/upgrades/padded-keys.md) | The caller sent the key with five spaces, or with none. HTTP drops them before the keeper sees them. |

## Where the argument is weakest

- **Acting through `main`.** Running handlers in a forked process would keep the payout from happening three times. It would then happen never, beside a 200, as the channel has no reader there. That is another wrong answer, and it
  would put a process boundary into every lookup.
- **Padded keys.** The store does differ between the two runs, by one 128-bit hash. Finding it takes up to 24,000 lookups for each new invocation, for ever, which would stop the cluster.
- **Lists** of effects, sends and timers were counted among the damaged texts, on the claim that no order is carried out on a list's word. That was wrong, and [they now have proofs](../bugs/keepers/lists-trust-one-keeper.md).
