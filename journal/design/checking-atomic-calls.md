# Checking atomic calls from outside

**The problem.** The checks of `twinrun chaos` looked at one account at a time. Two payments that each come first on a different account leave every account's own
history sound, and so does a read of half a payment. The doctored records in `crates/check/tests/atomic.rs` show that: the older checks pass them.

## How to find the order

No client is told the version of a credit, so the replies alone do not order an account's commits.

| Option | Why not |
| --- | --- |
| Search for an order, as Knossos does | Exponential in the open calls, and a paused keeper leaves thousands open. Not built. |
| Append-only lists as the state, as Elle and the simulator's purses do | It needs handlers of its own, so it would not test the ledger's `pay` beside sends and inline effects, and states grow with the run. |
| **Take the order from the change feed** | Chosen. |

The feed is the system's own word, so it is checked first: versions without gaps, events that add up, and agreement with every reply, read and closing state. A wrong
feed can then only cause a false alarm, because any order that passes explains all that clients saw. Each payment is one node of a graph, and real time
goes through a chain of instants, so the graph is linear in the record. One consumer serves this check and the test of a consumer that is killed.

A read's total needs accounts that nothing else touches, hence the circles. A quarter of the rounds use the ordinary accounts instead, as only those meet
sends, inline effects, floods and epidemics. The rounds have a random stream of their own, so a seed's ordinary requests and faults are what they were.

On real processes, the planted bug `call-stale-read` (`--seconds 25 --rate 1500 --workers 8 --faults pause`) at first gave one violation, which only the graph saw. Single reads
seldom met a lent account. Reading a payee just after a third of the payments made that 440.

## A leg to the payer

A handler cannot call its own entity. With Zipf payers and merchants such a leg does occur, and `split` allows it, so `pay` credits it in place and does not decline.
