# Behind a TCP balancer, clients stayed on a keeper that was cut off

**Found by** an independent tester (a model), with 120 clients behind one URL.

**How it showed.** One keeper was cut off and failed its health check. One client in seven then failed every call, while two keepers served.

**Cause.** A balancer chooses a keeper only for a new connection, and the clients' connections stayed open and busy.

**Fix.** A keeper that fails `/healthz/serving` closes the connection after a 503, and after a batch, whose head leaves before its answers are known. That serves every HTTP client.

**Also considered.** Closing after every 503, at the keeper or in the clients. A paused handler or a dead service would then cost a TLS handshake for each try, at sound keepers.

**Test.** `only_a_keeper_that_does_not_serve_hangs_up_after_a_503_or_a_batch` in `crates/twinrun/tests/api/nodes_down.rs`.
