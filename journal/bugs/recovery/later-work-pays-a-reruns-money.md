# After a restore, a later timer paid what the old cluster had paid

**Fixed for the rerun's own later timers.** Other work can still pay out what a rerun leaves in a state.

**Found by** an independent tester (a model), on real processes, with a plain backup.

**How it showed.** No list had the payout, and its key was new, so a bank that deduplicates paid too.

- A backup's send sets a timer for the next 17:00. The old cluster ran it at 16:59, and paid. The restored one ran it at 17:05, and paid the next day.
- A timer credits a merchant, and a standing order then pays out the balance. In the restored cluster both were overdue, and the order ran first. Its next run paid that credit again.

**Cause.** A rerun's mark ended once its timers' delays added up to the lost time. That takes the rerun to do what the first run did. But it reads another time, and can find another state.

**Fix.** No delay ends the mark by itself. Once the lost time is used up, the mark stays through any number of sends and timers, until the work pays or branches. That round is withheld too, and the next timer ends the mark.
The same holds after a forced recovery.

| Option | Result |
| --- | --- |
| Carry the mark through one more timer | Not built. It misses a sweep that waits for a minimum, and any longer chain. |
| End the mark only at a payout | Not built. A timer that tells other entities to pay never pays itself, so all its payouts would be withheld for ever. |
| Mark each entity that a rerun writes, until its next payout | Not built. Two withdrawals of half the money defeat it, and new calls' payouts would be withheld. |
| End the mark once the work pays or branches | Chosen. |

**Cost.** An operator settles one more round of each standing order that ran again. A rerun's long timer has its payout withheld, however long after the loss that comes.

## Why no rule ends all such cases

Take two runs with the same backup. In one, the old cluster stops at the cut. In the other it goes on, and a call pays out a balance. The restored clusters get the same inputs.
Any later payout from that balance is owed in the first run, and a repeat in the second. That holds for a new call, a timer, and [the repeat of an undated key](repeat-of-a-lost-call-pays-again.md) alike, at any later time, and sends can take the money to any entity.

So the only safe rule is to send nothing until an operator has compared the service's records with the books. That is the pause of every service after a restore or a recovery.
The mark only guards an operator who resumes without doing so. An archive can tell the two runs apart, as it lists the later effects.

What still pays twice after such a resume:

- A new call, or a timer that was not due in the lost time, pays out money that a rerun or a lost commit's undone debit has left in a state.
- A rerun pays or branches once past the lost time, and only a timer after that pays what the first run had paid.

**Tests.** `a_payout_that_a_rerun_leaves_to_later_timers_is_not_sent` and `a_timer_that_only_tells_another_entity_to_pay_catches_up_too`.
`known_issue_a_new_call_does_not_pay_out_what_a_rerun_has_left_in_the_state` is expected to fail.
