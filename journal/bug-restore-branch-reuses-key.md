# After a restore, an invocation's other branch reuses an effect's key

This is open. A model that tested restores on real processes found it. A handler pays inline, and then issues a fee if that was performed, or a recall if it is unknown. The old cluster issued the fee.
The restored one told the handler `Unknown`, and its recall had the fee's key. A bank that deduplicates answered 200 and recalled nothing.

A key is a hash of the invocation's ID and the effect's ordinal. Two designs were weighed, and neither was built.

| Design | Trouble |
| --- | --- |
| Hash the request into the key | `next_effect_id` gives the ID before the request exists, and handlers put it in the request. |
| Salt the later ordinals of an invocation that the restore told `Unknown` | A handler that issues the same next effect on both branches would get a new key, and be paid twice. |

The key that is sent could cover the request while the ID does not, but an `EffectId` parses from that key, and every existing effect's retry would change its key. That is the next thing to try.

Test, expected to fail: `an_invocation_that_a_restore_sends_down_another_branch_gives_its_next_effect_another_key` in `crates/shard/src/effects/tests/stages.rs`.
