# Effects that no build can read slow their service's other effects

This is open. `known_issue_effects_that_no_build_can_read_slow_no_other_payout` in the simulator shows it.

## How it showed

A model that tested the check of stored requests left 300 payouts of a rolled-back build waiting. After an outage of the bank, 12 sound payouts took 100 and 118 s, against 2.2 s without that backlog.
Under `--per-second 10` they took 28 and 42 s, against 1.3 s.

## The cause

Each claim that is handed back uses a probe of the circuit breaker or a permit of the limit, and rejoins the same queue within 10 s.

## What was considered

No fix was built. A longer pause only thins the backlog, and delays it by as much once a build can read it. Giving the permit back, or a queue of lower priority, changes the pacer that keeps a service's limits,
and there was no time to test that. Activate a build that reads the requests, or `effects withhold` them.
