# The measurements of release 0.2

These were the manual's figures for the builds that became `9782f52`, which is "this version" below. Times are in ms.

## Separate machines

The keepers had 8 virtual cores each, the 24 workers 2, and the 4 generators 4. The hosts had other tenants, which took up to half
a core from a machine, and the same build's results varied by a fifth. The network was a tunnel that cost each keeper about 2 of its cores.

    testing/on-machines $HOSTS --me $(hostname) --seconds 5 load NAME --rate 120000

The *floor* is a program that sends the same messages and makes the same syncs, with no logic, state or TLS. It ran just after
release 0.1, once with the credit after the debit and once with an early credit. Each build ran three times in a row on a million
accounts. This version is commit `d115640`.

| Keepers | Offered a second | Build | Committed a second | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 6 | 120,000 | This version | All | 37, 33, 31 | 93, 137, 68 |
| | | Release 0.1 | All | 57, 59, 54 | 107, 121, 97 |
| | | Floor, in turn and early | | 22, 18 | 38, 34 |
| 3 | 120,000 | This version | 119,000, 114,000, 99,000 | 67, 87, 99 | Infinite, from 429s |
| | | Release 0.1 | 96,000, 101,000, 97,000 | 118, 109, 108 | Infinite, from 429s |
| | | Floor, in turn and early | | 19, 19 | 63, 41 |
| 3 | 30,000, one run | This version | All | 40 | 86 |
| | | Release 0.1 | All | 66 | 128 |

So three such keepers commit about 100,000 to 120,000 a second at most. The [roofline](roofline.md) shows where the time goes.

### Forty million accounts

Six keepers were offered 120,000 a second for 5 minutes, at commit `7d4d934`. They committed 117,800 a second at a p50 of 57, and
**refused 1.5% with a 429**. A shard began to [split](../../docs/internals/splits.md) by itself after a minute. From 48 s later one account waited 8.6 s, and
most of the refusals came in the next 100 s. The two keepers that we looked at held about 3 GB of memory each, and one had 12 GB on its disk.

### Faults

Each is one run on six keepers. The audit found every acknowledged payment in each.

| Fault | Offered a second | Commit | Errors | Worst one-second p99 | Longest wait |
| --- | --- | --- | --- | --- | --- |
| A keeper loses power, and starts again 5 s later | 120,000 | `d115640` | None | 297 | 455 |
| A keeper is cut off for 4 s | 120,000 | `d115640` | None | 174 | 515 |
| All six lose power, and start again 4 s later | 60,000 | `3ce4040` | 6.4%, each a 429 or 503 | Infinite | 8,943 |

## One host

A virtual machine with 32 cores ran 3 keepers, 12 workers, the mocks and the generator. Release 0.1 and commit `7d4d934` took turns
for three rounds. The host's other tenants disturbed the first round most, and the third least. Rates are in thousands a second.

    twinrun bench --workers 12 --accounts 1000000 --seconds 2 --rate RATES [--http | --mix hot]

| Measure | This version | Release 0.1 |
| --- | --- | --- |
| The highest rate tried whose p99 was within 20: Rust client | None, none, 55 | 70, 90, 120 |
| The same over HTTP | None, 20, 30 | 45, 60, 60 |
| The same for the `hot` mix | 100, 100, 150 | 100, 125, 125 |
| Most committed, of 200 offered | 70, 120, 134 | 197, 199, 200 |
| Keepers' processor time for an invocation there, µs | 124, 102, 92 | 78, 75, 76 |
| Workers' | 97, 75, 71 | 42, 42, 42 |

Messages now pass between threads, so that keepers can share connections and handlers cannot reach a socket. That is where the
extra time goes, as [the profile](one-host.md) shows.
