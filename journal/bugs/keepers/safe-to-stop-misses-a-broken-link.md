# `safe-to-stop` missed a broken link between two followers

A model that tested the operator's tools cut the link between a shard's two followers. `safe-to-stop` let their leader go, and every read then got 503.

Followers say nothing to each other, so no status showed the link. The command now has each pair that would remain ping over the link that replication uses, and refuses if no answer comes in 3 s.

Reporting the links that a keeper has seen fail was rejected. Nothing would clear that mark on an idle link, and a link that was never dialled has none.
The cost is one new question in protocol 6, and about 50 ms for the command.

Test: `a_keeper_is_not_safe_to_stop_while_the_other_two_cannot_reach_each_other` in `crates/twinrun/tests/api/mistakes.rs`.
