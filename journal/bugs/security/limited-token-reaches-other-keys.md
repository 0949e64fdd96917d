# A limited token reads and cancels other handlers' keys (not fixed)

**Found by** an independent tester (a model), on real processes.

**How it shows.** A token for `account/transfer` recalls a deposit's key, and reads the balance in its reply. It cancels an unused key, and another token's withdrawal then gets 410.

**Cause.** Keys belong to an entity. A key's row has the seal of its request, and names no handler or token. A cancellation names none either.

**Options.** These were worked out from the code, and none was built.

| Option | Why it is not enough |
| --- | --- |
| Refuse every recall and cancellation of a limited token | A checkout could no longer give up on a payment safely, and would be given an unlimited token. |
| Allow only dated keys | That stops guessing, but not a key that is known. It also breaks every limited caller with keys such as `order-17`. |
| Give each token its own keys | A repeat under a new token, or of a key from an earlier release, would run twice. |
| Store the handler in the key's row | This mends the reads, for keys from now on. An unused key has no row, so a cancellation would also have to list the handlers that it stops. |

The last is the likely fix. It changes the rows that every commit writes. It must also cover a repeat: over a link, an invocation under a used key is sent that key's whole outcome,
and it is the client that turns this into `KeyReused`. Even then a token can use up any key by running its own handler under it.

**Tests.** `a_limited_token_reads_no_reply_of_another_handler` and `a_limited_token_cancels_no_key_of_another_handler` in `crates/twinrun/tests/api/tokens.rs` are expected to fail.
