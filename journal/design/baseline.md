# The baseline

The tag `baseline` (`c9d28a1`) is the first commit that carried the `halvard` mix from end to end.
Later versions are measured against it.

    twinrun bench --accounts 1000000 --sweep --rate 20000 --seconds 3 --seed SEED

The machine was a 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants.
The cluster had 3 keepers, 15 workers and 3 copies, with fsync and TLS. Every run passed its audit with
no errors.

| Seed | Highest rate with p99 within 20 ms | p50 | p99 | p99.9 | CPU s per 1,000: keepers, workers, all | Seconds that its CPUs waited for the host |
| --- | --- | --- | --- | --- | --- | --- |
| 2920 | 18,340 | 5.4 ms | 15.4 ms | 29 ms | 0.64, 0.34, 1.04 | 82 |
| 22139 | 27,108 | 6.0 ms | 13.1 ms | 18 ms | 0.46, 0.27, 0.78 | 19 |
| 10066 | 47,340 | 9.9 ms | 19.2 ms | 37 ms | 0.26, 0.18, 0.48 | 11 |

The median is **27,000 a second**. The spread is wide for two reasons. The host took CPU from the first
run, which alone fell below 20,000. And p99 lies near 20 ms over a broad range of rates, so one bad
3-second stage sends the search down. A claimed gain must be larger than this spread.

What the runs say about the bottleneck:

- The cluster used 19 cores at 18,000 a second and 23 at 47,000. Most of the cost does not grow with the
  load, which points at wake-ups and system calls for small batches and not at the handlers.
- It still committed everything at 67,500 a second, the most that was offered, with p99 at 51 ms.
- Funding, which keeps 8,192 deposits in flight and so fills its batches, ran at 290,000 to 380,000 a second.
