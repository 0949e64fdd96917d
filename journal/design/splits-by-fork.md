# Splitting by a fork

This replaces the copy and the spare in [Splitting a shard that serves](splits.md). Slots and the rerouting of sends are as described there.

It was first built on release 0.3, as `8e97e64`. The sections up to [The port](#the-port-to-05) describe that build.

## The problem

A split sent every row through the parent's log to a shard that had been founded empty. With 40 million accounts it had not reached its handover after four
minutes. The founding needed all three keepers, and the handover cost each half an election.

## When to fork

| Option | Why not |
| --- | --- |
| Fork at the release, and let the parent's voters inherit their votes | Saving and loading the child's store, and its first election, would all fall within the handover. Loading grows with the shard. A replica that passes the fork by snapshot has none, so two copies are not assured when the parent gives the slots up. An inherited vote needs its own rule against replays. |
| Share the state's pages, and copy on write | It spares the loading, but adds a check to every payment. |
| **Fork early, send the changes since, and name the child's own processes as voters** | Chosen. All that grows with the shard happens while the parent serves. "Once only" follows from two rules that were there: a row is committed once, and a voter is a process. It costs the changes of a few seconds through the log, and the parent's state in memory twice. |

## Getting rid of the other half

Deleting each row by a logged step is the old copy again. But after the handover no entry changes a row that its shard does not own, so replicas can add those rows up whenever they like and
get one sum. Two matching sums are logged, and after that entry it does not matter when a store drops the rows.

## Keeping the leader

The leader's queues are built from rows when it takes office, which is why it used to step down. It now builds them again in the same term, once all that it has logged is proven.
A count of such reloads tells clients to send again, and keeps the numbers of effect tokens apart.

## Why a new shard's leader moved four times

A handover had to gain 30% of the moving shard's own load. A child that is still being filled has almost none, so any drift in the other shards' loads was enough. In a model
of that run the idle shard moved 12 times in ten minutes. The gain must now also exceed 6% of the keeper's load. The halves also kept the loads that they had before the split, 19,000 and 1,000 in the test, and
were placed by those. Each now gets half.

## What went wrong

| Found by | Fault | Fix |
| --- | --- | --- |
| Seeds 41500554 and 41501144 | Followers of a quiet shard never saw the fork's proof, so they did not fork. | The leader logs one more entry. |
| The test of waits | A call that was turned away three times in a handover then paused for 320 ms. | Its pause follows the time that it has waited. |
| A test of sends | The view that ends a split was held for up to 40 ms, to be spread with others. | It is spread at once. |
| A crash at every step | A first voter had not yet stored the charter, all keepers restarted, and another lost its disk. The one with the log found no witness, and waited for ever. | That voter counts like a standby. |
| Seed 27280346 on `2c5da90` | The same, with an old disk in place of the empty one. | Two first voters with no log show that one of them is faulty. |
| Many blackouts and empty disks | A keeper lost its disk between the charter and the child's first election, and passed `/healthz`. A second then lost its own, so the child could never start. | It is not ready until it votes. |
| The same, with many splits | Two followers that were behind added up the other half's rows before the parent's last change to them. Their sums agreed and were wrong, so every replica failed its scrub, and the shard stopped for good. | A replica adds up only once its own store is past the draining. |

The model checker also found a rehearsal adopted, with two elections, one restart and one rehearsal (8 million states). The same steps succeed in a shard that was founded, so this is
[a limit of witnesses](../../docs/internals/replication.md#limits), and it is not fixed. The searches in the tests stop one event short of it.

## Planted bugs

| Bug | Caught by |
| --- | --- |
| Rows that change after the fork are not sent | 14 of 33 seeds |
| The child keeps its parent's streams | 14 of 29 |
| Effect tokens are numbered from the start after a reload | 10 of 87 |
| A split is cancelled after its charter | 6 of 400 |
| A cancelled split leaves its queued changes | 4 of 400 |
| Rows are taken out of the sum twice | 4 of 400 |
| One saved fork is enough for the charter | 0 of 400, so it has no patch. A test in `split/tests.rs` catches it |
| A restarted process takes the vote that the charter lists for its disk | The model checker |
| The child's lineage does not name its charter | The model checker |

## Figures

These are of `c3e8a42` without link-time optimization, on one shared host of 32 cores whose load average was about 130. Each shard that split had 2 million accounts, and every audit passed.

| Run | The split took | Errors | Longest wait |
| --- | --- | --- | --- |
| 3 keepers, 3,000 a second, `--scenario split` | 3.5 s | 0 | 249 ms during the split, and 364 in the run |
| 6 keepers, 3,000 a second. The split was automatic, and shards moved to three new keepers meanwhile | 8.5 s | 0 | 692 ms in the run |
| 3 keepers, 20,000 a second, which overloaded the host before the split too | 4.8 s | 10% refused, throughout | 1,268 ms in the run |

Forty million accounts at 120,000 a second have not been run. Two minutes of `twinrun chaos --keepers 4 --rate 500 --seed 5 --faults split,kill,pause,disk,twin,cut,slow-disk`
finished 18 splits and cancelled 2, with no violation.

## The port to 0.5

Release 0.4 had stored the claim protocol, and had fixed bugs in the code that the first build deleted.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The leader at the handover | It hands over, as in 0.4, which took 3 to 5 ms on real processes. | Loading its queues again in one term. That read every hold at once, and needed a second counter in tokens and in every client. |
| A child that 0.4 founded empty, in a split or as a spare | It is still filled by a copy. Replicas must keep that code to replay old logs, so only the leader's list is extra. Shedding has replaced its pruning. | A salvage, which stops the moving slots for the whole copy. Deleting the spare, whose streams and tombstones would be taken for those of the next child. |
| A cancellation by a recovered parent | Always refused. A child can get its slots with two voters, so the view cannot show that it never started. | Another step in the directory. |
| A child whose charter lists lost disks | The operator's `recover` plans it like any shard. | The parent's passing the order on, which would bypass the roll call. |
| A shard's size on the disk | The scrub counts the rows that a split would divide. | The size of its files. Those keep the other half's rows until a merge, so one split would cause the next. |

| Found by | Fault | Fix |
| --- | --- | --- |
| Reading | A salvaged child deleted rows that its parent had shed before the fork. Only some stores still have those, so the sums would differ. | It leaves them alone. |
| Reading | It also deleted the sends that its parent had forwarded since the salvage began. | It is told to forget at the release, ahead of them. |
| Reading | A child that was ahead of its recovered parent took the parent's older states, and kept the keys of the lost commits. | It deletes all that it has inherited, by the list that a claim uses, before the parent sends any row. |
| A recovery at each step | A parent shed its rows while its child had only two voters. | It waits for the third. |
| A split at every simulated loss | Other shards sent to the parent throughout a salvage, so each such credit was parked. | They reroute when it begins. |
| Seed 21055 | The audit took two sends that a salvaged child had parked for lost. | The simulated operator now handles those. |

These runs of `twinrun bench --scenario split` used the dev profile. Three keepers, three workers and the load shared four cores, on a host whose load average was about 80. Every audit passed, with no error.

| Accounts in the shard | Calls a second | The split took | Longest wait in the run |
| --- | --- | --- | --- |
| 1 million | 1,000 | 1.2 s | 102 ms |
| 3 million | 2,000 | 2.1 s, of which 1.9 were for loading and saving the fork | 120 ms |
| 1.6 million, as the shard had split by itself during the funding, in 2.9 s | 2,000 | 1.9 s | 120 ms |
| The same setup, in an earlier run | 2,000 | 12.4 s | 4.0 s |

The logs of that slow run were not kept, and its cause is unknown. Thirty million keys have not been run. The time for loading grows with the entities, so that many accounts would probably miss 5 s, although a shard splits at 1 GiB of state.

A cluster of release 0.4 with 300,000 accounts was killed one second into a split, before its release. This build finished the copy in 4.4 s, then forked the child, and exported the same entities.

## What is left

A simulator that was changed to order a split just before every loss of two disks ran 800 seeds. It found the parked sends above, and these:

- `recover` refuses if the parent has shed the rows on a fourth keeper and the child has lost them. No disk then has them.
- In one seed the child's only replica had the charter and no fork. A recovery from that log has no store to copy, and does not end. It [now begins empty](salvaging-splits.md#a-log-with-no-store).
- In one, a feed's cursor expired although its commits were kept. A lost release had probably closed its page.
