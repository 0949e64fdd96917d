# Payouts were given to a worker that had fallen silent

A model that tested release 0.3 froze one of eight idle workers, and made payouts two seconds later. Some were claimed for the frozen worker, and ended debited, unsent and `unknown`.

An idle worker is pinged every 4 s, and stalls are otherwise found by the work itself. That suits a handler, which can run again elsewhere. A claim cannot be taken back.

A claim now goes only to a worker that was heard from in the last 50 ms. Drawing a sender pings those that have been quiet for half of that. If none is fresh, the leader looks
again after 1 ms and keeps its permits, as under a low limit each new permit would come after the workers had fallen quiet again.

A faster heartbeat was rejected, as it costs an idle cluster and leaves a wider gap. A worker that stops within those 50 ms, or after its claim, still leaves an effect unknown.

While effects flow, each keeper thread pings an otherwise quiet worker up to 40 times a second. A resend from a quiet cluster waits for one ping.

Tests: `a_worker_that_has_fallen_silent_is_given_no_effect` in the scheduler, and `a_permit_is_kept_while_quiet_workers_are_pinged` in the keeper.
