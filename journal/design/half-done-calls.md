# Atomic calls that a forced recovery leaves half done

**The problem.** A test lost two disks of a shard under load, and ran `recover`. In five of six recoveries some calls had lost parts, and in four, 4 to 11 parts had run twice.
The operator got only ranges of stream positions.

## What is lost, and what Twinrun added

| After a recovery | Was it avoidable? |
| --- | --- |
| A commit that only the lost disks held is gone, and commits of the same call on other shards remain. | No. Later commits and effects have built on those. A transfer by a send loses one half in the same way. |
| A host ran a delegated invocation again from its queue. The caller's part was refused, and the callees' parts committed a second time. | Yes |
| A send, a timer or a client's retry started a half-done call again. | Yes |
| A surviving host went on deciding on a loan that its lender had forgotten. | Yes |
| A part was parked for lack of its loan, although its entity had just the state that it was computed on. | Yes |
| Nobody named the half-done calls. | Yes |

## Options

| Option | Result |
| --- | --- |
| Keep each part's ID, and refuse a repeat | Not built. It costs a row for each part for ever, and refuses after the decision, which tears the second run too. |
| Each survivor tells the recovered shard what it took from lost positions | Not built. It needs a lasting map from positions to calls at both ends of each stream, through splits. |
| Park every call that may have run | Not built. Nothing tells a timer that fired in the lost commits from one that fell due in the outage. |
| Roll every shard back to a consistent cut | Not built. It gives up confirmed commits on sound disks. |
| Store each part with its decision, and count | Chosen. A history entry grows by about 16 bytes, and a part on its way by about 18. |

**The rule.** A recovered shard takes part in no atomic call until `recover` has counted the parts in all histories. A call that lacks some is listed by name, and does not run again while it is listed.

Counting while calls run would take parts on their way for lost ones, so the search pauses all shards. That also returns the stale loans and withdraws the stale delegations, with no rule of their own.
Its price is that atomic calls wait for the whole search, and until every shard serves. The list is made of parked sends, so it needed no new command, alert or rule for splits.

The search starts 15 s before the recovered shard's last commit or oldest loan. A part that the shard has lost was either decided after its log's end, or was for an entity that the log shows as lent.

## Checks

The simulator repeats every order after the recovery. Each must then be whole, absent or listed, none that is whole may be listed, and no leg may be there twice.
In 550 seeds of `--purses --lost-commits`, 1,612 calls were listed and 27 parts completed. Four seeds failed, and pass now:

- Two replicas disagreed on where the search starts, as one still had the loans of a split's other half.
- A rehearsal's disk raised a shard's term as a recovery would, and the shard paused with no command to come. It now goes by its log's lineage.
- The check itself took an order for whole whose missing leg changed no balance.

`call-half-done.patch` is caught within 9 seeds. `call-unpaused.patch` got past 80, as the simulated operator searched at once. With one who can be 2 s late, it is caught within 12.

On real processes, that test's load met 12 recoveries, with five keepers. Eleven left half-done calls, from 3 to 112. The calls were then repeated. No part ran twice, and each call that the feed showed as half done was listed.

The first version waited for a shard that had lost its leader just after the roll call, and so needed a recovery itself. That is the likely cause of one timeout in a process test. The command now ends once a shard has had no leader for 5 s.

## What is left

It is what a forced recovery does to plain sends, and the command states it.

- The lost commits are gone. A call that has lost all of them is forgotten, and its key runs again.
- A posting is a send, so a lost one is in a listed range.
- A plain handler whose commit is lost runs again and makes its sends again. If such a send starts an atomic call, that call runs twice, whole each time. The first send is in a listed range.
- After a lost split, no shard's own history has the commits that the child has kept. The line that lists that split covers them, and the simulator does not check those seeds' orders.

## A part that ran twice all the same

Later tests found parts twice in the feed in two of about 50 recoveries. One of the two logs has the commits:

| Time | Commits under one key |
| --- | --- |
| 47.3 s | The fee that the payer had posted. Neither the payer's part nor its callee's is left. |
| 57.7 s, as the search ends | A call of three parts, which a send of that lost callee starts. |
| 62.6 s, as the test repeats the key | The payer, its callee, the fee again, and the call of three parts again. |

So the outer call had lost all its parts, and the inner one ran whole for each of two sends. That is the first and third case above. The other log has only the two parts' tags, which are adjacent in the same way.
The six runs without sends had no such part. `a_repeat_of_an_invocation_that_was_lost_whole_makes_its_sends_again` plays it in the simulator, and finds the first sends in a listed range. The manual had not said so, and now does.

Such a call is now [listed and blocked](../bugs/recovery/lost-call-posts-its-fee-again.md), and that test is replaced. A receiver cannot refuse the second send, as a repeat may run on other states and send something else.
