# Forced recoveries beside splits paid once twice

**Found by** a load that an independent tester (a model) wrote. It splits shards, loses two disks and recovers, round after round, and then repeats the callers' keys.

**How it showed.** Of 19 runs, 17 passed. In one, a payout went out twice. It came from a credit that an outcome handler had sent, and four shards had been recovered, among them a parent and its new child.
In the other, one atomic call had two lines as half done, one with its debit and one with its credit, so it seems to have run twice. Two earlier runs had a credit with no debit that was not listed.

**Causes.** The load's script is lost, so nothing shows which cause met which run. `testing/sim/src/tills` now does the same in the simulator, with a survivor that stops getting each log at a time of its own. It and reading found these:

| Cause | Could show as | Fix |
| --- | --- | --- |
| A leader that was cut off logged a turn and its send. The next leader ran the same turn, and its send paid. The recovery committed the first, whose send went out with no mark. | A payout twice, from a credit | The sends that a recovered shard holds are reruns. |
| The search read only each shard's own pages. It missed the commits that a child had inherited and its parent had lost, and counted those that only the parent had. | An unlisted credit with no debit, and a second payout when its key was repeated | Only an entity's owner speaks for it, from all the pages that it holds. The simulator's excuse for such runs is gone. |
| A key was [repeated before the search had ended](lost-call-posts-its-fee-again.md). | The same | A recovered shard takes no new key until then. |
| A recovered parent whose view was unproven, or did not show the handover, ran the sends and timers that its child had run. | An unlisted credit with no debit | It holds its work until a trusted view or the search shows that its slots are its own. |

Two lines for one atomic call are right. The call ran on a leader that was cut off and on the next, and the recovery kept one part of each run.

The same runs found that [a parent shed rows too early](bare-fork-vouches-for-its-child.md), and that [a recovered parent started its child anew](recovered-parent-starts-its-child-anew.md).

**Cost.** The effects of the sends that were on their way from a recovered shard are `unknown`, even if it lost nothing. Each descendant of a shard reads its inherited pages of the lost time.
Protocol 8 has one more step of the search.

**Tests.** Those in `testing/sim/src/tills`, and `a_call_that_an_undone_split_leaves_half_done_is_listed`.
