# A withheld effect could still be sent

A model that read release 0.3 noted that `effects withhold` looked only for claims within their timeout. A worker that was frozen, and taken for lost or overdue, could wake and send the effect
after the command had succeeded.

The order now carries a witnessed time, and is refused with the time to wait until no open claim can be used. That is up to 30 s after the claim by default.

Test: the `fencing` row in `crates/shard/src/effects/tests/stages.rs`.
