# The proof of a limited token's cancellation was that of a full one

**Found by** a model, by reading. No release had it.

**How it showed.** A corrupt leader could pass that proof to another caller of the key. That caller got `cancelled`, although its handler could still run.

**Cause.** Replicas stated an ordinary conclusion, which names only the key.

**Fix.** They state `Barred`, which names its question: a request and its handler, or the nonce of a recall or a cancellation. A client takes it for no other question.

**Not chosen.** The statement cannot just list the handlers, as a client does not know which ones its token reaches.

**Cost.** Each cancellation carries a nonce, and so does the log item of a limited one.

**Tests.** `the_proof_of_a_limited_cancellation_is_not_that_of_a_full_one` in `crates/shard/src/tests/reach.rs`, and
`a_limited_cancellation_answers_only_the_question_that_it_was_stated_for` in `crates/client/src/calls/verify.rs`.
