# One simulation in which everything meets

## The problem

Half of the bugs that were found in release 0.6 lay in recoveries and restores, and the simulator found almost none of them. A default seed had no atomic
calls, deletions, dated keys, queries or archive. Each needed a flag, and several flags turned lost commits off. The archiver and the restore were stand-ins,
and the workers were killed before each backup. So nothing ever came after a cut, which is where the double payouts were.

## Running code that is written for Tokio

| Option | Result |
| --- | --- |
| Keep the stand-in, and have it write the real objects | Not built. It would copy the archiver's rules on chains, bases and partial cuts, which are what needs testing |
| Rewrite the archiver as a state machine with no I/O | Not built. It is 1,500 lines of product code that would be harder to read afterwards |
| Run it as it is, on a paused Tokio clock, with a client whose questions the simulator carries | Chosen. It also runs the real backup, and an operator's real commands |

Three things stood between that and an exact replay. Random IDs reach the logs, so they now come from the client, which the seed decides. `select!` polls in a random
order unless it is biased. And a backup saves its chunks on other threads.

For the last, the first try sorted the questions of each turn. Two of 15 seeds still differed between runs, as the order in which two shards queued for the window
of chunks depended on which thread ended first. A relayed client now waits for such work.

A first run failed 2 of 60 seeds because their keepers held no log for the archive, which then had a gap before every cut. That setting exists only in the simulator.

## Judging a run that has lost commits

The checks of the older workloads are exact, and assume that nothing is lost. To teach seven of them about losses would have weakened each. So they rest during
a disaster, and one new workload goes through it: coins with random routes, as in the test on real processes. The older checks then also prove that a disaster
takes nothing from before its time, and that the cluster is sound under faults afterwards.

"The bank pays nothing twice before a resume" is easy to satisfy, as a held cluster pays nothing. A thorough operator, who withholds every repeat, hides a
missing mark too. So half of the operators are hasty, and no coin may be paid twice under those either. That is fair only if no timer outlasts the disaster,
as a later one is [work that no mark can cover](../bugs/recovery/later-work-pays-a-reruns-money.md).

One rule was wrong at first. It said that a key whose commit is lost never commits again, and it failed about one seed in ten. The cut had those calls under way:
suspended on an inline effect, delegated to another entity, or unproven in the survivor's log. Each is completed once in the books that remain, and its effects
are not sent. The rule now says only that such a key never passes for one that has not run.

A second rule was too strict as well. A recovery keeps whatever a cut-off leader had logged, so a key that the next leader cancelled can commit, and one that it committed can be declined.
The survivor cannot know which of those entries were ever proven. The judge allows that only for a run that began before the loss.

## What it found

On the code before undated keys were doubted after a loss, six seeds of each disaster were run. Each of the six showed a double payout or a false answer.
Before shards checked the archive at a cold start, 3 of 8 rollbacks gave a false answer about a committed key. About 2,500 fresh seeds then showed these faults of the product, which were all new:

| Fault | Harm |
| --- | --- |
| A delegated call that committed in lost commits ends as cancelled, declined or failed | Its caller may pay again |
| The archiver copies entries from a keeper on a rehearsal's disk, if their terms and indexes match | The archive has a foreign log, and all effects wait |
| An effect that was claimed as its shard split stays pending after a salvage | It is never listed as unknown |
| A child that gets the number of a forgotten one repeats its claims' tokens | Payouts that were never sent become `unknown` |
| A restored spare doubts the work that a split later gives it | The same |
