# A restored shard with very many suspended sends loses its leaders

**Open. Found by** a model that tested the system on real processes, on a busy host.

**How it shows.** A backup was taken while 400,000 sends of one shard waited in `effect_now` for a paused bank. After the restore that shard lost leader after leader, and an unrelated entity was first served after 36 and 52 s.
With 700,000 that took 146 s, and with 400,000 plain effects 7 s. It ends by itself, and no loss was seen.

**Likely cause,** by reading. A restore makes every hold ready at once, a leader starts all ready entities in one step, and a resumed run takes no room.

**Not tried.** Resumed holds could wait for room like other work. There is no test, as the cause is not confirmed and the real case takes minutes.

**Closed** in 0.5. A resumed send takes a permit from [the budget](../../design/budget.md), so 1,024 run at a time (`sends_whose_holds_are_all_ready_resume_only_as_the_budget_allows`). The real case was not run again.
