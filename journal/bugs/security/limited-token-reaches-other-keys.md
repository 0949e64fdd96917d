# A limited token reads and cancels other handlers' keys

**Found by** an independent tester (a model), on real processes.

**How it showed.** A token for `account/transfer` recalled a deposit's key, and read the balance in its reply. It cancelled an unused key, and another token's withdrawal then got 410.
Over a link, any invocation under a used key was also sent that key's whole outcome, and only the client turned this into `KeyReused`.

**Cause.** Keys belong to an entity. Neither a key's row nor a cancellation named a handler.

**Fix.** A key's row names its handler, and the keeper that checks a limited token puts its handlers on each recall and cancellation. Replicas then decide.

| Request | Answer |
| --- | --- |
| A recall or a cancellation of another handler's key | 403 |
| Another request under a used key | A proven `Taken`, which has nothing of the outcome. While another handler still runs under that key, 503 |
| A cancellation of an unused key | The row becomes a *bar*, which lists the token's handlers. When another handler's request comes, the leader logs it, and replicas exempt that one request. Its outcome replaces the bar, and keeps the list |

**Not chosen.** To refuse a limited token's cancellations would leave a checkout no safe way to give up. Keys of its own would let a repeat under a new token run twice.
A bar in a row of its own would cost every invocation a second lookup.

**Cost.** Each key's row has 4 more bytes, and an entry with a decline or an atomic call has a few more. Rows of release 0.5 name no handler, so a limited token gets their outcomes only by repeating its request.

**What is left.** A token can use up a key that it guesses by running its own handler under it, as an entity runs each key at most once. The rightful caller is refused, so nothing runs twice and no answer is wrong. No safe fix exists:

| Cure | Why it is unsafe |
| --- | --- |
| Let another handler run under a used key | An invocation's ID is that of its entity and key, and an effect's key is made from that ID. The second run's payout would have the first's key, so the shard or the bank would take it for a repeat and drop it, after its debit. A recall names no handler, and could not say which run it is about. |
| Put the handler into the ID | Every stored key would have to be looked up under both IDs, and rows of release 0.5 name no handler. A repeat after a handler is renamed, or one that a gateway sends to another handler, would run twice. |
| Put the token into the ID | A repeat under a renewed token, or from a second service, would run twice. |
| Refuse a limited token's undated keys | It would stop every such program, and a dated key with a guessable text is no safer. |

A token that may call the same handler can use the key up whatever the rule, as its request cannot be told from the rightful one. Keys that cannot be guessed are the only defence.
`known_issue_a_limited_tokens_call_leaves_its_key_to_the_other_handlers` is expected to fail.

**Tests.** `a_limited_token_reads_no_reply_of_another_handler` and `a_limited_token_cancels_a_key_only_for_its_own_handlers` in `crates/twinrun/tests/api/tokens.rs`, and `crates/shard/src/tests/reach.rs`.
