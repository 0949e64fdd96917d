# Measuring without fooling ourselves

The benchmark shares 32 cores with the cluster, and its goal is a tail latency. So it must be cheap,
must not hide a stall, and must notice a wrong answer among 36 million right ones.

## The mocks' millisecond

Tokio rounds a timer up to its next millisecond tick, so `sleep(1 ms)` takes up to 2 ms, and 30% of
the mix would pay for it. A timer for each request would be exact and cost more system calls. As every
wait has the same length, each thread keeps one queue and one `timerfd`, and lets waiters that fall due
within 80 µs share a wake-up. Only this design was built.

Measured with `wrk` on loopback, 3 s each:

| Threads | Connections | Requests a second | p50 | p99 | Cores used |
| --- | --- | --- | --- | --- | --- |
| 2 | 1 | 850 | 1.17 ms | 1.30 ms | 0.07 |
| 2 | 100 | 75,000 | 1.23 ms | 1.45 ms | 1.7 |
| 8 | 600 | 445,000 | 1.27 ms | 1.75 ms | 6.9 |

At least three quarters of that CPU is in the kernel, so a hand-written HTTP parser in place of `hyper` could not
gain much.

## The generator

Each thread has its own runtime, client and Poisson stream, and uses the client's callback in place of
a task for each request. Against a throwaway keeper that only signed replies, 2 threads sent 300,000
transfers a second on 1.5 cores, with a send lag of 0.63 ms at p99. The same load on 3 threads cost 2.1
cores, because each write then carries fewer requests. So a stage uses only as many threads as its rate
needs. (The machine was busy with builds during both runs.)

## The audit

- **A full history, checked for order**, is what `twinrun-check` does for the simulator. It needs
  memory for each invocation. The benchmark keeps 9 bytes for each account, in dense tables, since a hash
  map that doubles at 10 million entries would pause the generator and be blamed on the cluster.
- **Requests in doubt** could be looked up by ID. But "not found" is not final while a copy of the
  request may lie in a paused keeper's socket. They are sent again until they have an outcome.
- **Balances that exist already.** A fresh range of names for each run would need no opening balances,
  and would fund 40 million more accounts every time. Funding's own replies give them for free, and a
  run that skips funding replays its seed to learn which accounts to read first.
- **An infinite latency in JSON** as `null` would pass `<= 20` in both jq and JavaScript. It is `1e308`.

The audit's first catch was the throwaway keeper, which did not deduplicate: some of the first
funding deposits reached it twice, and the audit named those accounts.
