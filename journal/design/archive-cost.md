# What the archive costs the main job

## The problem

The archive should cost under 10% of the rate within 20 ms. It can cost that in two ways: by processor time, and by work that comes in bursts, once for each cut.

All runs were on four cores of a host with a load average of about 170. Latency means nothing there, so the rate within 20 ms is not measured here. `twinrun bench --sweep`, with and without `--archive`, gives it.

## Processor time

`halvard` at 15,000 a second with a folder, in a release build without LTO, alternately. Microseconds of all three keepers for each invocation:

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Lanes, without an archive | 78 | 87 | 98 |
| Lanes, with one | 84 | 73 | 81 |
| The archiver's thread | 1.2 | 1.0 | 1.1 |
| The threads that write its files | 0.9 | 0.9 | 0.9 |

The lanes' part is lost in the host's noise. In a profile, all `pread` calls were 0.14% of the keepers' samples, and outlines 0.01%. So the log's reads stayed on the lanes.
The archiver's 2 µs go by the byte, and will not fall with larger batches as the lanes' time does.

## Bursts

A cut released a second's payouts in one instant, and their answers and outcome handlers came together 100 ms later. With 2,400 payouts a second, sent in ten batches, the bank had this many at once:

| Rule | 95th percentile | Most |
| --- | --- | --- |
| No archive, one run | 439 | 480 |
| A cut releases all at once | 2,144, 2,092, 1,359 | 2,510, 2,445, 2,341 |
| They keep half of the time between their claims, up to 2 ms each | 1,695, 960, 1,397 | 2,400, 2,606, 2,400 |
| They are spread evenly over half of the time between two cuts. Chosen | 724, 692, 685 | 1,045, 1,070, 980 |

The third failed because claims come in clumps, so nearly all gaps were zero and the rest were cut short. The last ran in a debug build. It adds up to half a period to a payout, and next to nothing when there are few.

## Also tried

| Change | Result |
| --- | --- |
| Drop each written object from the page cache. One profile had 5.6% of the keepers' samples in clearing fresh pages for those files | That did not come again. The writers had 262, 321 and 294 samples with it, and 277, 224 and 254 without, so it was left out. |
| The archiver's threads run at a niceness of 5, as the savers do | Kept. Its gain is in latency, and was not measured. |
