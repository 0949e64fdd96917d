# A backlog made inline effects fail

**Found by** a model that tested the system on real processes.

**How it showed.** A bank was resumed with 60,000 payouts waiting in one shard. For about 90 s, each inline payout there held its entity for 30 s and got 503, although the bank answered at once.

**Cause.** A shard's effects for one service stood in one line, so a new one waited for the whole backlog.

**Fix.** Inline effects have a line of their own, and the two lines take turns. Always taking inline effects first was rejected, as under a service's limit they could keep committed effects waiting for ever.

**Cost.** While both lines wait, each gets half of the pace, so a backlog can drain more slowly. A new committed effect still waits behind the backlog. It holds no entity and has no deadline.

**Test.** `inline_effects_take_turns_with_a_backlog` in `crates/keeper/src/leader/effects/tests.rs`.
