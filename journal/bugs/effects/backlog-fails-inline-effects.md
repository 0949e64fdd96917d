# A backlog made inline effects fail

**Found by** a model that tested the system on real processes.

**How it showed.** A bank was resumed with 60,000 payouts waiting in one shard. For about 90 s, each inline payout there held its entity for 30 s and got 503, although the bank answered at once.

**Cause.** A shard's effects for one service stood in one line, so a new one waited for the whole backlog.

**Fix.** Inline effects have a line of their own, and the two lines take turns. Always taking inline effects first was rejected, as under a service's limit they could keep committed effects waiting for ever.

At first the lines always took turns. A model that tested that set a limit of 10 a second, and a batch that came after 220 inline payouts made over 60 of them time out. So a committed effect now passes no earlier inline one.

**Cost.** While inline effects wait behind a backlog, each line gets half of the pace, so a backlog can drain more slowly. A new committed effect still waits behind the backlog. It holds no entity and has no deadline.

**Tests.** `inline_effects_take_turns_with_a_backlog` and `a_later_batch_does_not_delay_the_inline_effects_that_wait` in `crates/keeper/src/leader/effects/tests.rs`.
