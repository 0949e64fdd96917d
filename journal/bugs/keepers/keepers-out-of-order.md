# A keeper with a hung disk, or that nobody could dial, passed for sound

**Found by** models that tested release 0.3 on real processes.

**How it showed.** With one keeper's disk hung, `safe-to-stop` allowed another to stop, and no shard served again. A keeper behind a firewall led a third of the shards for good, and they served nobody.
All passed `/healthz`. `safe-to-stop` also counted workers that were stopping or had a wrong clock.

**Cause.** Health meant answering a peer. A follower acknowledges while its disk is stuck, and a keeper replicates over links that it has dialled itself. Workers that get no work were reported as `slow`.

**Fix.** `Local::is_out_of_order` is the one judgement. Such a keeper is unfit to lead, is not ready, and sends no census, so the balancer treats it as silent. A stuck follower says so, and is demoted.
Keepers dial each other as callers do, and tell the result over their shared link. A worker that gets no work is `recovering`.

**Rejected.** A keeper that dials itself: a firewall does not stop that. Demoting a keeper that nobody can dial: it is a sound voter. Giving up a keeper whose disk is full: its shards could fill the others' disks.

**A fault in that fix.** Keepers chose at random whom to dial. A model cut one keeper's new connections to a second, and the third then sometimes missed the second for 2 s. That one failed `/healthz` twice
in 100 s, and handed over. Keepers now dial their peers in turn (`each_peer_is_dialled_once_before_any_is_dialled_again`).

**Left over.** A disk that hung showed only at a write, which is [its own bug](idle-keeper-hides-hung-disk.md).

**Cost.** Each keeper makes two TLS handshakes a second, and accepts as many. A disk that stalls for 3 s costs a demotion and a failed `/healthz`.

**Tests.** `testing/sim/tests/cases/unfit_keepers.rs`, and `a_keeper_is_not_healthy_while_nobody_can_dial_it` on real processes. The `cut` fault still lets clients through, as it must be called off by one.
The simulator has `wall_in` for this.
