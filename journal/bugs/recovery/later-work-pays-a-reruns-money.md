# After a restore, a later timer can pay what the old cluster has paid

**Open.**

**Found by** an independent tester (a model), on real processes, with a plain backup.

**How it shows.** No list has the payout, and its key is new, so a bank that deduplicates pays too.

- A backup's send sets a timer for the next 17:00. The old cluster ran it at 16:59, and paid. The restored one runs it at 17:05, and pays the next day.
- A timer credits a merchant, and a standing order then pays out the balance. In the restored cluster both are overdue, and the order runs first. Its next run pays that credit again.

**Cause.** A rerun's mark ends once its timers' delays add up to the lost time. That takes the rerun to do what the first run did. But it reads another time, and can find another state.

**What guards against it.** Only a step in the manual: the operator books each of the service's later requests that no list shows.

**What to try.** No fix was tried. Carrying the mark through one more timer would end both cases above, and cost each standing order one more `unknown` payout. It would not end longer chains.
A backup cannot tell which later payout is of money that has left already. An archive can, as it lists the later effects and holds their service until the books have them.

**Test.** None yet.
