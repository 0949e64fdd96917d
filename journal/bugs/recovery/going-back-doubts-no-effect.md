# A recovery that goes back to replaced disks beside an empty one puts no effect in doubt

**Open.**

**Found by** reading the code.

**How it shows.** In the simulator: `recover` goes on from one keeper, and lists its open payouts as `unknown`. The operator later goes back to the two replaced disks, beside an empty third, and no worker knows of the first recovery.
The payouts are `pending` again, and the timers that the abandoned run has fired have no mark. Only the pause of every service holds them back.

**Cause.** The two disks are, bit for bit, those of a power cut that took the third disk. `recover` holds [a plain election](replaced-keepers-confirm-writes.md) there, as that loses nothing.

**Tried.** `recover` always forced its election. That ended this bug, and Rust clients followed the second recovery too.
But every such power cut then makes all open effects `unknown`, although nothing is lost. The simulator demands a plain election there, and two of its regular seeds failed. The change was dropped, and the check was kept.

Marking the open work after a plain election was not built. It has the same cost, and would neither refuse the abandoned run's dated keys nor list its half-done calls.
Only the operator knows of the abandoned run, so a fix with no such cost needs `recover` to ask.

**Test.** `known_issue_a_recovery_that_goes_back_beside_an_empty_disk_puts_effects_in_doubt` is expected to fail.
