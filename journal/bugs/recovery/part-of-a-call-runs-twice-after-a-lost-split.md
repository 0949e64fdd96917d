# After a lost split, a call kept one debit and two credits

**Found by** the simulator: seed 731500070 of `--lost-split --purses`, one of 200.

**How it showed.** Order 28 has two parts. Its caller's part stands once, and its callee's twice. `twinrun sends` lists the call as half done, and names one credit as all that remains.
An operator who completes it moves the money twice.

**Cause.** Not traced. It may be [two runs](whole-call-is-listed-after-a-lost-split.md), of which one is whole and so is not named.

**Not fixed.** Nothing has been tried.

**Test.** `known_issue_no_part_of_a_call_stands_twice_after_a_lost_split`.
