# A dashboard that does not take a commit for a payment

**The problem.** In a trial in a browser, the first line stayed green while every transfer bounced, and for 30 s while the bank answered nothing.
It turned red for one stale token beside 2,000 good payments a second. A refused payout looked like a paid one, and a merchant with 200 credits a second was not hot.

- **Bounces.** HTTP's 424 needs no new counter, but misses Rust clients. So the shard counts bounces where it makes them. Counting the sends that could have
  bounced would touch every commit. The page instead takes each bounce to account for two commits, the debit and the refund. That overstates the share for a payment with many legs.
- **Silence.** `effects_taken` covers all services, so a healthy one would hide a silent one. The pending list has to be paged. Leaders now count answers by service,
  once for each answered attempt, and a service is silent after four polls with requests open and no answer.
- **Stale tokens.** The share of failures had only HTTP answers below the line. It now has the calls that leaders conclude too. That alone would still let a fast
  retry loop turn the line red, so a caller's own mistake is at most amber while anybody is served. It stays red if nobody is, as after a botched rotation.
- **Hot entities.** Sends never reached the meter. Counting each would double its hashing for a transfer, so a lane counts the first 1,024 of a window and one in
  eight after that. A plain stride would fall in step with debit, credit, debit, so the golden ratio picks them. The meter also reported Misra and Gries's votes,
  which other entities wear down. It now reports what it has seen since the entity took its slot. In the unit test, 1,250 of 10,000 comes out within 5%. Throughput was not measured.
- **What the bank said.** An effect's row is deleted when its outcome handler commits. Keeping the answer would add a stored row to each payout, and was not built.
  Look up shows the later commits under the key, with their events. A history is selected by time and an outcome has only a version, so the page bisects.
- **Clicks.** Patching elements in place would keep a link alive, but it could then move, or name another entity, under the pointer. No panel is redrawn while the button is down.

A wrong guess: the test of backquotes expected bad input's message among the findings. It was not there at all, because the callers' finding replaced the leaders' one. Both are now shown.
