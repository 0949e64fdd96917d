# Forgetting keys without running one twice

## The problem

Every idempotency key stayed on every replica for ever, at about 60 bytes. At 30,000 invocations a second that is 155 GB a day on each copy, and the index of the keys outgrows memory within days.
Forgetting a key after some time is not safe, since a late repeat then pays again.

## The choice

A key may carry its date. A repeat has the same date, so it finds its row or is refused, and no clock enters the safety argument. Clocks decide only how soon a key is refused.

| Question | Chosen | Considered, and why not |
| --- | --- | --- |
| How do old rows leave the shard's checksum? | Each entry adds its rows to the sum of a bucket, and one entry subtracts that. | Two replicas add the rows up, as after a split. That reads every row once more, and needs reports. |
| How do buckets survive a split? | Both halves keep all dated rows until they expire. | Shedding them needs a sum for each bucket and half, and rewrites files that are about to go. |
| How do they leave the disk? | Rows go to files in the order of writing, and each file records its range of dates. | A table for each hour of dates. One caller with old keys would then open 72 small files at each checkpoint. |
| When does the floor rise? | Only over buckets that are due, and over a key that comes too late or stays open too long. | With the time. If all clocks jumped a year ahead, new keys would be refused for a year. An idle shard would log for nothing. |
| What does a restore do? | It raises the same floor, and drops nothing. | A second kind of refusal. |
| What of an open call that the floor passes? | It is withdrawn, as by a cancellation, unless its turn is logged. | Holding the floor back. One held entity would stop all expiry. |
| What of a suspended one? | It goes on, and its row is kept for ever. | Dropping its outcome, which its caller would never see. |

A restored cluster must refuse every date that the old one can have taken: the lead allowed to a caller, and 5 s of skew for each cluster. That is why the lead is only 5 s. New keys are still refused for 16 s.

History can use the same parts: a field in `Retention`, a table for which `Table::is_dated` holds, and `Store::expire`.

## Wrong guesses

- The view first stored its retention from protocol 7 on. Release 0.4's recorded logs hold views that claim later protocols, and three no longer replayed. The view and the policies now store it once it has a revision.
- A child was thought to need only its parent's floor. In 4 of 1,000 seeds it still had a row that its parent had dropped, so a key got 410 and then its old outcome. The child now hides those rows.
- A leader judged by its view and its rows. A longer policy that it had proposed, and not yet applied, then made its next expiry void in one seed. It now counts that policy too.
- A call whose commit was logged and not yet proven was withdrawn like any other, and its caller got a recall's answer. The expiry in between had dropped the row. Of 36,490 keys that were each sent once to real processes, half of them
  at the edge of the window, 8 got 410 and had committed. Such a call now stays open for its own entry, and none of 39,740 did so. A failover can still lose the answer to a commit whose row then expires, so 410 no longer says that the request did not run.
- An inline payout that outlasted its key was thought to be kept for ever. On an idle shard nothing had raised the floor, so its row was dated, and went within a second. The floor now rises over open calls too.
- Dated keys were sought among the undated rows only up to seven days after a shard's first one, as a guess at how wrong an earlier release's callers were. A key that release 0.4 took eight days early got 503 after the upgrade,
  and would have run again on its date. Every lookup now tries both tables. A shard whose undated keys outgrow the index cache therefore reads the disk for new dated keys too, and not only in its first week.

## Measured

A debug build with three keepers, three shards and two copies ran `halvard` with `--dated-keys` at 8,000 a second for 480 s, on four cores of a busy host. Keys were kept for 30 s. These are the first keeper's figures:

| Second | 100 | 200 | 300 | 400 | 480 |
| --- | --- | --- | --- | --- | --- |
| Dated IDs in the checkpoints, MB | 26.2 | 25.8 | 25.7 | 27.1 | 26.5 |
| Their files | 5 | 6 | 5 | 7 | 5 |
| History, MB | 64 | 157 | 252 | 350 | 420 |
| Its files | 13 | 31 | 48 | 66 | 79 |
| All open files | 99 | 126 | 149 | 170 | 179 |
| Resident memory, MB | 380 | 412 | 412 | 444 | 444 |

Memory stayed at 444 MB on all three keepers from second 320 on. Open files still grow, by history's, which nothing drops yet.

The 155,725 committed keys of the first 20 s were then repeated at rest, after a keeper was killed, and after a split. All got 410 each time. No account's state changed, and the bank got no request.

The simulator's `--tickets` catches four planted bugs: a floor that does not rise, a child that does not follow it, a child that loses its buckets, and an open call that outlives its key.
