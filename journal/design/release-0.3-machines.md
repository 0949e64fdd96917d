# Release 0.3 on separate machines

These figures are release 0.3's, built with 16 codegen units. With a round trip of about 3 ms, six keepers committed 120,000 invocations a second at a p50 of 31 to 43 ms and a
p99 of 70 to 116 ms. That is 1.8 and 1.9 times what bare messages take there.

The keepers had 8 virtual cores each, the 24 workers 2, and the 4 generators 4. The hosts had other tenants. The network was a tunnel
that cost each keeper about 2 of its cores.

    testing/on-machines $HOSTS --me $(hostname) --seconds 5 load NAME --rate 120000

The *floor* is a program that sends the same messages, makes the same syncs and computes the same hashes, with no other logic. It took turns
with commit `d3751d1`, on a million accounts. The ratios above are the medians of the six-keeper rounds whose floor had a p99 within 65 ms.

| Keepers | Refused | p50, p99 | The floor's | Cores that other tenants took from each keeper |
| --- | --- | --- | --- | --- |
| 6 | None | 38, 116 | 22, 42 | 0.4, 0.3, 0.3, 0.1, 0.4, 0.9 |
| | None | 43, 99 | 23, 76 | 0.7, 0.5, 1.3, 0.2, 0.2, 0.9 |
| | None | 38, 112 | 22, 62 | 0.4, 0.3, 1.9, 0.0, 0.1, 0.2 |
| | None | 36, 76 | 18, 42 | 0.3, 0.2, 0.6, 0.0, 0.3, 0.1 |
| | None | 31, 70 | 17, 36 | 0.4, 0.0, 0.0, 0.1, 0.0, 0.1 |
| 3 | 16% | 74, infinite | 34, 460 | 0.6, 0.2, 1.1 |
| | None | 64, 238 | 32, 633 | 0.2, 0.2, 0.9 |
| | 1% | 71, 220 | 29, 124 | 0.7, 0.1, 0.6 |
| | 7% | 81, infinite | 31, 124 | 0.3, 0.2, 0.6 |
| | 5% | 81, infinite | 30, 76 | 0.5, 0.3, 0.5 |

So 120,000 a second is at or over the limit of three such keepers. [The journal](threads-and-links.md) shows where the time goes.

## Forty million accounts

Six keepers were offered 120,000 a second for 5 minutes, at commit `17ba857`. They **refused 0.15% with a 429**. The p50 was 44, the p99 181, and the
longest wait 1,372. The floor had 22 and 73 just before, and 25 and 128 after. A shard began to [split](../../docs/internals/splits.md) by itself after a minute, and had not reached its
handover by the end. Each keeper held about 3 GB of memory, and 9 to 13 GB on its disk.
