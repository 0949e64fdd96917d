# Each client could say that a payment did not run, when it had or would

**Found by** a model that tested release 0.3.

**How it showed.**

- A Python or TypeScript call's first attempt lay at a paused keeper, and its hedge got 400. The call raised `Refused`, the caller paid under a new key, and the first attempt then ran too.
- A keeper died behind nginx while a payout ran. nginx's error page was a 404, and both clients raised `Misconfigured`, "the call sent nothing".
- A token lost its scope while a Rust call waited for the bank. The resend got `Forbidden`, and the command exited 6 although the bank had paid.

**Cause.** The answer to one attempt was taken for the answer to the call. Python and TypeScript guarded only 401 and 403, and Rust only `Overloaded`.

**Fix.** For a write, Python and TypeScript believe any problem that is not final only once no other attempt may have run. An answer that no digest binds counts as "may have run". The Rust client, which also serves the HTTP API and the command
line, counts the sends that are known to have started nothing, and believes a refusal once that is all of them. A leader now answers a resend of a running call with `Joined`. Without it, a handler that takes over 0.5 s to refuse its input would always have ended as `Unavailable`.

Rust's `Overloaded` keeps its stricter rule, under which a redirected send still counts. Its caller repeats the key either way.

A probe before the first write to each URL would have kept `Misconfigured` for writes. It was rejected: it costs every short-lived client a round trip, and a gateway that passes only the real request would fail it.

**Cost.** A write to a URL with a wrong path raises `Unavailable` at once, with the same text, where it raised `Misconfigured`. Bad input that follows a lost answer or a 503 in the same call is `Unavailable` until the caller repeats it. Each resend of a running call gets one small reply.

**Tests.** `a_refusal_is_believed_only_once_every_send_is_known_to_have_started_nothing` in `crates/client/tests/calls.rs`, and the tests of a refusal and of a proxy's error page in each client's tests of faults.
