# Keepers that are not founders never met at new addresses

**Found by** an independent tester (a model), on real processes.

**How it showed.** All three founders had been replaced. After a full stop, the keepers started at new addresses, with each other as seeds. `twinrun disk moved` let them start, but no shard got a leader.
`twinrun disk copied` failed on such a cluster too. No data was lost.

**Cause.** A keeper dialled a founder at its address in `twinrun.toml`, and any other peer only where the view listed it. Only the directory changes the view, and its keepers could not reach each other to elect a leader.

**Fix.** When that dial fails, a keeper looks for the peer among its seeds (`crates/server/src/network/seeking.rs`). Like a founder's address, a seed is an operator's word.
The search is narrower than a founder's dial, so that it does not bring copies and production together. Only a keeper that is itself away from its listed address searches, and it passes over a peer that serves.
Both must have been [admitted](../../design/home-of-a-disk.md) first. A copy that has been admitted with production's credentials, and has production as a seed, can reach it while it does not serve. A founder's copy whose file names production can do so at any time.

**Rejected, by reading.** Trying all of a node's contacts, as surveys do. Those include the addresses of callers, so a copy could put itself there.

**Cost.** Until a keeper that has moved is listed, each failed dial of such a peer also waits for its seeds. That takes some seconds if one is silent.

**Tests.** `keepers_that_have_replaced_all_the_founders_meet_at_new_addresses` on real processes, and `the_seeds_join_no_keeper_to_a_cluster_that_has_stayed_or_that_serves`.
