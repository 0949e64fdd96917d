# A second cancellation of a key deposed a sound leader

**Found by** an independent tester (a model), who tried [the fix of limited tokens](../security/limited-token-reaches-other-keys.md) on real processes.

**How it showed.** A limited token cancelled a key, another token cancelled it too, and the request arrived meanwhile. Its turn was void, which caused an election.

**Cause.** The leader admits no request while a cancellation of its key is unproven. Any answer about the key ended that wait, which was right only while every such answer was final.

**Fix.** The wait lasts until the last cancellation has been answered. It costs nothing.

**Test.** `a_request_between_two_cancellations_of_its_key_deposes_no_leader` in `crates/twinrun/tests/api/tokens.rs`.
