# A canary that had gone back still counted as a deployment

**Found by** an independent tester (a model), by reading. The test confirmed it.

**How it showed.** One worker restarted with a new build, and then with the active one again. Workers of the new build that were later staged under new names counted towards two crews, so it seemed safe to stop workers that the active build needed.

**Cause.** Only a takeover cleared the view's `incoming_build`.

**Fix.** A worker of that build that goes back or is removed clears it too. It stays only while others still run that build and the active one has no machine to spare, as the deployment could then not begin again.

**Cost.** None.

**Test.** `a_build_is_no_longer_incoming_once_its_canaries_have_gone_back_or_been_removed` in `crates/shard/src/directory/tests.rs`.
