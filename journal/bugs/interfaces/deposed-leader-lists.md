# A deposed leader said that an effect in doubt did not exist

A model that tested the change feed and the operator's lists found it. For up to 0.9 s after a new leader had listed an effect as `unknown`, the old one, which was cut off, answered 404 for it and gave complete lists without it.

**Cause.** A leader answered an operator's questions from its tables at once. Reads of entities go through the log, and these did not.

**Fix.** The leader holds its answer until a barrier that it logs afterwards is proven. That covers effects, sends, timers, dry runs, and the question by which a client finds a split's child.

**Cost.** One small log entry and one round trip for each page. A leader with a full disk gives no lists.

**Test.** `a_leader_that_is_cut_off_lists_nothing` in the simulator.
