# Floods of every route

An independent tester (a model) loaded each route of `0b381217` with the weakest token that may use it. Memory stayed bounded, at 1.8 GB at most. Elections did not stay away.
The [lists](../bugs/security/lists-at-the-rust-port-depose-leaders.md), the recalls of many sends and the questions for a catalog have since been fixed, and their scripts then caused no election.
[Large results and bodies](#large-results-and-bodies) were measured again later. The table was not made again, and the other rows with one to three elections were not traced.

**Method.** The release program ran `twinrun dev` with 3 keepers, 3 shards and 6 workers. They shared three cores with the load, on a host whose load average was 100 to 800. The application was not optimised.
It had 6 states of 1 MB, replies of 200 KB, 9,000 timers, 9,000 pending effects, 5,500 small entities, and calls with 1,000 parked or bounced sends. Each row ran once, unless it is listed twice.

- `http` is 2,000 connections to one keeper, `batch` is ten full batches at once, and `rust` is one Rust client. `limited` is a token that is limited to handlers.
- Memory is the largest keeper's resident size. Rows share a cluster, so later rows understate the growth.
- Elections are the rise in the sum of all terms, which includes voluntary hand-overs. The last column is a payment to other entities every 20 ms.

**Not run:** most routes that need `admin`, waiting followers of the feed, and several keepers or tokens at once.

| Route | Token | Load | Answers | Peak MB (growth) | Elections | Slowest other payment |
| --- | --- | --- | --- | --- | --- | --- |
| idle | none | nothing, 5 s |  | 399 (+1) | 0 | 0.0 s, 0 failed |
| http read 1 MB | read | 2000 connections, 14 s | 1790 × 200, 1051 × 503 | 771 (+372) | 0 | 0.1 s, 0 failed |
| http reads of 2, 2 MB | read | 2000 connections, 15 s | 1053 × 200, 955 × 503, 202 × closed | 920 (+160) | 0 | 0.1 s, 0 failed |
| http reads of 3 | read | 2000 connections, 3 s | 17149 × 200 | 948 (+28) | 0 | 0.0 s, 0 failed |
| http reads of 1,000 | read | 2000 connections, 13 s | 635 × 200, 1487 × 429 | 948 (+0) | 0 | 0.1 s, 0 failed |
| http recall 200 KB | limited | 2000 connections, 4 s | 3768 × 503, 4361 × 200 | 1001 (+86) | 0 | 0.1 s, 0 failed |
| http recall, 1,000 sends parked | limited | 2000 connections, 5 s | 4019 × 202 | 1001 (+64) | 1 | 2.6 s, 0 failed |
| http recall, 1,000 sends bounced | limited | 2000 connections, 11 s | 2000 × 503 | 1001 (+32) | 3 | 10.0 s, 1 failed |
| http recall, ever later expired keys | limited | 2000 connections, 4 s | 6000 × 410 | 983 (+0) | 0 | 0.0 s, 0 failed |
| http repeat 200 KB | limited | 2000 connections, 4 s | 5155 × 200, 2861 × 503 | 1009 (+26) | 0 | 0.1 s, 0 failed |
| http cancel used 200 KB | limited | 2000 connections, 9 s | 5807 × 200 | 1013 (+4) | 0 | 0.2 s, 0 failed |
| http cancel unused | limited | 2000 connections, 3 s | 60655 × 200 | 1013 (+0) | 0 | 0.1 s, 0 failed |
| http query 200 KB | limited-read | 2000 connections, 14 s | 965 × 200, 1192 × 503 | 1013 (+192) | 1 | 5.4 s, 0 failed |
| http query of 1 MB state | limited-read | 2000 connections, 14 s | 214 × 200, 1830 × 503 | 997 (+0) | 0 | 0.1 s, 0 failed |
| http invoke | limited | 2000 connections, 3 s | 15125 × 200 | 997 (+0) | 0 | 0.3 s, 0 failed |
| http invoke 200 KB body | limited | 2000 connections, 14 s | 479 × 400, 890 × 429, 467 × closed, 164 × 503 | 1373 (+376) | 0 | 1.7 s, 0 failed |
| http delete | delete | 2000 connections, 3 s | 17954 × 200 | 1373 (+0) | 0 | 0.1 s, 0 failed |
| http history 1 MB | read | 2000 connections, 13 s | 744 × 200, 1385 × 429 | 1373 (+0) | 0 | 0.1 s, 0 failed |
| http changes | feed | 2000 connections, 13 s | 864 × 200, 1282 × 429 | 1373 (+0) | 0 | 0.1 s, 0 failed |
| http list | read | 2000 connections, 14 s | 210 × 200, 1826 × 429 | 1374 (+1) | 0 | 0.0 s, 0 failed |
| http export | feed | 2000 connections, 21 s | 53 × 200, 1955 × 429 | 1375 (+1) | 0 | 0.1 s, 0 failed |
| http /v1/timers?limit=1000 | read | 2000 connections, 6 s | 3440 × 200 | 1375 (+0) | 0 | 0.1 s, 0 failed |
| http /v1/effects?state=pending&limit=1000 | read | 2000 connections, 13 s | 2417 × 200, 75 × 429 | 1375 (+0) | 0 | 0.2 s, 0 failed |
| http /v1/effects?state=unknown | read | 2000 connections, 13 s | 928 × 200, 1212 × 429 | 1374 (+0) | 0 | 0.2 s, 0 failed |
| http /v1/sends?state=parked | read | 2000 connections, 5 s | 4988 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/cluster | read | 2000 connections, 4 s | 7923 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/placement/person/a | read | 2000 connections, 3 s | 51127 × 200 | 1374 (+0) | 0 | 0.1 s, 0 failed |
| http /v1/retention | read | 2000 connections, 3 s | 12640 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/handlers | read | 2000 connections, 3 s | 17377 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/services | read | 2000 connections, 3 s | 19610 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/divergences | read | 2000 connections, 3 s | 16254 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/machines | read | 2000 connections, 3 s | 17474 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/builds | read | 2000 connections, 3 s | 17361 × 200 | 1374 (+0) | 0 | 0.0 s, 0 failed |
| http /v1/divergences/ID | read | 2000 connections, 5 s | 3900 × 200 | 1386 (+12) | 0 | 0.0 s, 0 failed |
| http /v1/divergences/ID/replay | read | 2000 connections, 9 s | 2724 × 200 | 1386 (+0) | 0 | 0.1 s, 0 failed |
| http /v1/effects/KEY | read | 2000 connections, 3 s | 19807 × 200 | 1387 (+1) | 0 | 0.0 s, 0 failed |
| http /v1/machines/NAME | read | 2000 connections, 3 s | 15524 × 200 | 1387 (+0) | 0 | 0.1 s, 0 failed |
| http /v1/revision | admin | 2000 connections, 3 s | 51013 × 200 | 1387 (+0) | 0 | 0.1 s, 0 failed |
| http /v1/audit | feed | 2000 connections, 12 s | 2412 × 200, 67 × 429 | 1387 (+0) | 0 | 0.2 s, 0 failed |
| http /v1/openapi.json | limited-read | 2000 connections, 13 s | 757 × 200, 1458 × 429 | 1387 (+0) | 0 | 0.1 s, 0 failed |
| http /metrics | metrics | 2000 connections, 13 s | 2256 × 200, 182 × 429 | 1387 (+0) | 0 | 0.3 s, 0 failed |
| http /healthz | none | 2000 connections, 3 s | 57518 × 200 | 1387 (+0) | 0 | 0.0 s, 0 failed |
| http /dashboard | none | 2000 connections, 3 s | 55326 × 200 | 1387 (+0) | 0 | 0.0 s, 0 failed |
| batch read 1 MB | read | 10 full batches, 6 s | 4 × batch 429, 23 × 200, 6 × closed | 1121 (+756) | 0 | 0.4 s, 0 failed |
| batch reads of 2, 2 MB | read | 10 full batches, 1 s | 10 × batch 429 | 1041 (+2) | 0 | 0.0 s, 0 failed |
| batch reads of 3 | read | 10 full batches, 10 s | 5 × batch 429, 50000 × 200 | 1095 (+56) | 0 | 0.1 s, 0 failed |
| batch reads of 1,000 | read | 10 full batches, 11 s | 830 × 200, 1665 × 429 | 1060 (+64) | 0 | 0.0 s, 0 failed |
| batch recall 200 KB | limited | 10 full batches, 3 s | 42744 × 503, 4 × batch 429, 1385 × 200, 806 × 429, 2 × closed | 1263 (+203) | 0 | 0.8 s, 0 failed |
| batch recall, 1,000 sends parked | limited | 10 full batches, 7 s | 4 × batch 429, 59488 × 503, 511 × 202 | 1203 (+156) | 2 | 6.8 s, 0 failed |
| batch reads of 2, 2 MB | read | 10 full batches, 17 s | 4 × batch 429, 50 × 200, 6 × closed, 9735 × 429 | 1811 (+1414) | 0 | 0.3 s, 0 failed |
| batch recall, ever later expired keys | limited | 10 full batches, 2 s | 4 × batch 429, 17143 × 410, 42848 × 503 | 1721 (+52) | 1 | 1.4 s, 0 failed |
| batch repeat 200 KB | limited | 10 full batches, 5 s | 4 × batch 429, 59064 × 503, 924 × 200 | 1687 (+36) | 2 | 3.1 s, 0 failed |
| batch cancel used 200 KB | limited | 10 full batches, 11 s | 4 × batch 429, 3613 × 200, 56284 × 503 | 1735 (+48) | 2 | 1.2 s, 0 failed |
| batch cancel unused | limited | 10 full batches, 2 s | 4 × batch 429, 59996 × 200 | 1687 (+0) | 0 | 0.0 s, 0 failed |
| batch invoke | limited | 10 full batches, 4 s | 4 × batch 429, 34917 × 200, 24927 × 429 | 525 (+128) | 0 | 0.4 s, 0 failed |
| batch invoke 200 KB body | limited | 10 full batches, 1 s | 200 × 400 | 589 (+64) | 0 | 0.3 s, 0 failed |
| batch history 1 MB | read | 10 full batches, 12 s | 4 × batch 429, 1532 × 200, 58446 × 429 | 717 (+128) | 0 | 0.0 s, 0 failed |
| rust shards | read | 3000 callers, 2 s | 38661 × ok | 717 (+0) | 0 | 0.0 s, 0 failed |
| rust get | read | 3000 callers, 13 s | 2416 × Unavailable, 2058 × ok | 495 (+130) | 0 | 0.4 s, 0 failed |
| rust get-small | read | 3000 callers, 2 s | 206978 × ok | 460 (+0) | 0 | 0.0 s, 0 failed |
| rust get-all-big | read | 3000 callers, 13 s | 1187 × Overloaded, 1830 × Unavailable, 956 × ok | 524 (+80) | 0 | 0.2 s, 0 failed |
| rust get-all-3 | read | 3000 callers, 3 s | 23299 × ok | 524 (+0) | 0 | 0.1 s, 0 failed |
| rust get-all-wide | read | 3000 callers, 12 s | 2889 × Overloaded, 118 × ok | 557 (+48) | 1 | 1.2 s, 0 failed |
| rust recall | limited | 3000 callers, 13 s | 1324 × Unavailable, 6654 × ok | 613 (+56) | 0 | 0.3 s, 0 failed |
| rust changes-type | feed | 3000 callers, 12 s | 1696 × Unavailable, 1631 × ok | 606 (+0) | 0 | 0.5 s, 0 failed |
| rust repeat | limited | 3000 callers, 12 s | 877 × Unavailable, 9376 × ok | 700 (+94) | 0 | 0.5 s, 0 failed |
| rust cancel-used | limited | 3000 callers, 13 s | 1239 × Unavailable, 6682 × ok | 638 (+0) | 1 | 0.3 s, 0 failed |
| rust cancel | limited | 3000 callers, 2 s | 117558 × ok | 638 (+0) | 0 | 0.1 s, 0 failed |
| rust query | limited-read | 3000 callers, 13 s | 1961 × Unavailable, 1047 × ok | 638 (+64) | 1 | 4.6 s, 0 failed |
| rust query-big | limited-read | 3000 callers, 12 s | 2709 × Unavailable, 296 × ok | 625 (+0) | 0 | 0.1 s, 0 failed |
| rust invoke | limited | 3000 callers, 3 s | 21653 × ok | 625 (+0) | 0 | 0.4 s, 0 failed |
| rust invoke-large | limited | 3000 callers, 12 s | 5292 × Overloaded, 234 × Refused, 160 × Unavailable | 639 (+22) | 3 | 3.0 s, 0 failed |
| rust delete | delete | 3000 callers, 3 s | 24043 × ok | 639 (+0) | 0 | 0.3 s, 0 failed |
| rust history | read | 3000 callers, 13 s | 3000 × ok | 691 (+52) | 0 | 0.7 s, 0 failed |
| rust changes | feed | 3000 callers, 13 s | 1795 × Unavailable, 1383 × ok | 691 (+60) | 0 | 0.3 s, 0 failed |
| rust list | read | 3000 callers, 3 s | 3000 × ok | 639 (+0) | 0 | 0.0 s, 0 failed |
| rust export | feed | 3000 callers, 12 s | 2982 × Overloaded, 26 × ok | 671 (+32) | 0 | 0.1 s, 0 failed |
| rust timers | read | 3000 callers, 13 s | 2619 × Unavailable, 733 × ok | 689 (+50) | 7 | 9.8 s, 0 failed |
| rust sends | read | 3000 callers, 13 s | 2832 × Unavailable, 310 × ok | 671 (+32) | 12 | 9.8 s, 0 failed |
| rust effects | read | 3000 callers, 12 s | 2809 × Unavailable, 191 × ok | 662 (+0) | 4 | 5.8 s, 1 failed |
| rust timers | read | 5000 callers, 12 s | 4138 × Unavailable, 927 × ok | 619 (+18) | 4 | 4.2 s, 0 failed |
| rust effects-unknown | read | 5000 callers, 47 s | 4971 × Unavailable, 29 × ok | 639 (+0) | 2 | 10.0 s, 1 failed |
| rust cluster | read | 5000 callers, 42 s | 584 × Unavailable, 4417 × ok | 621 (+2) | 1 | 0.1 s, 0 failed |
| rust catalog | limited-read | 5000 callers, 43 s | 4759 × Unavailable, 241 × ok | 653 (+96) | 6 | 0.3 s, 0 failed |
| rust view | limited-read | 5000 callers, 12 s | 5293 × ok | 653 (+0) | 0 | 0.0 s, 0 failed |
| rust retention | limited-read | 5000 callers, 6 s | 9876 × ok | 653 (+0) | 0 | 0.0 s, 0 failed |
| batch recall, 1,000 sends bounced (4 runs, after a checkpoint) | limited | 10 full batches | 4 × batch 429, 60000 × 503 | 1191 | shards with no leader, for over 90 s in two runs | not recorded |
| batch recall, 1,000 sends bounced (before a checkpoint) | limited | 10 full batches, 8 s | 4 × batch 429, 59343 × 503, 657 × 424 | 764 (+368) | 2 | 5.9 s, 0 failed |
| batch query 200 KB | limited-read | 10 full batches | 4 × batch 429, 568 × 200, 3761 × 429, 55662 × 503 | 1705 | not counted: a keeper still failed /healthz 15 s later | not recorded |

## Large results and bodies

Before and after [the limit on payloads](../bugs/security/large-queries-move-leaders.md). The keepers had three cores, the six workers a fourth and the client a fifth, but other work shared them all: the load average was 100 to 275 on 32 cores.
"Before" is a release build and "after" a debug build. The application was not optimised, so the workers could not end 2,000 such calls in the 10 s that a batch waits, and the rest got 503.

| Load | | Growth in MB | Elections in each run | Slowest other payment |
| --- | --- | --- | --- | --- |
| 2,000 queries, results of 200 KB | before | 221 to 319 | 6, 2, 0, 2 | 7 to 10 s, and two failed |
| | after | 188 to 225 | 0, 4, 2, 0, 0, 0, 0, 6, 0, 0, 2 | 0.2 to 0.4 s |
| The same with 200 bytes, and 12 s of rest | after | 125 to 158 | 0, 0, 0, 0 | 0.1 to 0.2 s |
| 400 connections, bodies of 200 KB | before | 671 to 807 | 7, 6, 6, 3 | 9.5 to 10 s, and two failed |
| | after | 508 to 606 | 3, 3, 0, 2, 5, 0, 2 | 0.4 to 1.2 s |
| 2,000 first calls of a handler, results of 200 KB | before | 317 | 2, 3 | 10 s, and two failed |
| | after | 349 | 0 | 9.6 s |

So the delay of payments was a fault, and is gone but for the last row. Leaders still move. In the last five runs each keeper's threads waited four to eight times as long for a core as they ran.
The moves that those runs logged were hand-overs by a leader that found itself slow, with syncs and round trips under 3 ms, and their returns 5 to 7 s later. That points to the host, but no run on a quiet one has confirmed it.
