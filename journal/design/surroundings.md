# A node's surroundings

Nodes trusted name servers, the reader of their log and the limit on open files. Scripts on three keepers and six workers showed the cost.
Each ran once before and once after, in a dev build on a loaded host.

| Fault | Before | After |
| --- | --- | --- |
| SIGHUP while the bank takes 3 s | 18 of 18 payouts unknown | none |
| A client certificate is renewed on disk | 0 of 6 payouts sent | 6 |
| A firewall wants a `User-Agent` | 6 of 6 unknown | none |
| One keeper's log pipe is full, and another keeper restarts | 36 of 36 calls got 503 | none |
| 1,124 idle connections under a limit of 1,024 files | only 503 after 35 s | only 200 after 100 s |
| The first of two name servers is dead | 0 of 18 payouts, and a keeper did not rejoin in 45 s | 18, and keepers rejoined in 0.3 s and 5.4 s |
| IPv6 names appear 2 s after the keepers start | 18 of 18 calls got 503 | none |
| All workers share one machine ID | no watched metric moved | `CallsFailing` was pending in a real Prometheus |

The options that were rejected below were reasoned about, and not built.

## The log

- **A queue behind the logger**, as in `tracing-appender`, misses panics, `eprintln!` and a program's own logger. A keeper would block in its
  panic message and never exit. A handler that crashes while it logs could also keep the queue's lock.
- **Writes that do not block** need no thread. But `O_NONBLOCK` is shared with every process that has the descriptor, and makes `eprintln!` panic.
- **A pipe of the process's own in place of standard error** was chosen, as it covers every writer. Its price is a flush at each way out:
  `exit`, `_exit`, `exec` and the fatal signals. SIGKILL loses the backlog. The oldest lines are dropped, as the newest explain an exit.

The first notice gave the lines dropped since the previous notice. That undercounted in 10 runs of 20 on two cores, as a notice can be dropped too. It now gives the total.

Regular files are still written directly. Two tests had used a full log to wedge a worker's main thread, and now use a handler that wedges it.

## Names

- **Longer timeouts** alone would add 5 s to every connection.
- **A resolver library** such as hickory knows TTLs, but bypasses `nsswitch.conf`, so a node could disagree with `getent`.
- **The system's resolver, with the last answer standing in** was chosen. It needs no TTL, because a quick resolver is always believed.
  An old answer waits longer before it stands in, since a plain HTTP service has no certificate to show that an address has changed hands.

A node with a name listens on both families, which removes the lookup at its start.

## Descriptors

Each kind of socket that others can multiply has a fixed share of the limit. One pool for all would let HTTP callers starve handshakes, and
counting the open files would need a guess at what the next checkpoint opens. A limit of 65,536 now allows 16,384 HTTP connections, not 32,768.

At first all services drew freely on one share. With 256 files and 900 payouts to a bank that took 6 s, all 240 lookups of another service failed.
Equal parts would waste most of the share on quiet services. So a service leaves one socket free for every three that it holds, and then none of the 240 failed.

## Alerts

The earlier rules each named a cause. `CallsFailing` watches the symptom. It does not use `http_responses_total`, which counts `/healthz` too.
A Rust client that times out without any answer from a leader is counted nowhere.
