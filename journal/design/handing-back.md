# A keeper that is given its shards back

## The problem

On separate machines, with 6 keepers at 120,000 invocations a second, `keeper-slow-disk`, `keeper-stalling` and `keeper-without-workers` each
had a second with a p99 above one second, and the first had 16,590 errors. Each time it came about 3 s after the fault had ended.

The logs showed the same steps in all three. The lead was handed back, the other two replicas waited for exactly `LEADER_TIMEOUT`, and one
of them took over and demoted the victim for silence. The victim's lane logged nothing for 3 to 9 s, while its other lanes went on.
So the victim had won, sent its first append, and stopped. My first guesses were a successor that was not caught up, a slow load of the
leader's queues, and the move to a core of its own. A slow load would have ended in "a leader takes office", which never came.

## The cause

A lane spent its throttle's tokens in every pass, but waited for them only while it led. A busy follower passes more often than the throttle
allows, so its debt grew by a good part of a second each second. On winning any election, it slept for all of that. The simulator does not run
the lane's loop, and a lightly loaded follower runs up no debt, so no test had shown it.

| Option | |
| --- | --- |
| Spend only while leading | A leader with a backlog skips its rests too, and would still run up a debt. |
| Cap each sleep | The debt stays, and the lane takes the longest rest until it is paid. |
| Let the throttle run up no debt | Chosen. A caller that always waits sees no change. |

## A successor that fails

A leader proposes nothing during a hand-over, and waited 150 ms for its successor. It now steps down once the successor has been silent for 40 ms.
In the simulator, with the successor killed or paused as the hand-over begins, a deposit took 181 to 186 ms before and 80 to 87 ms after.
A successor that fails after it has won is a failed leader like any other. One whose keeper has restarted and answers is not silent, and gets the whole 150 ms.

The figures are from `8e97e64`, where these fixes were first made. That commit was reverted, and release 0.5 takes them again.
