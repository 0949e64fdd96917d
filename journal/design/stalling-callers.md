# Callers that stall

**The problem.** The HTTP port read a body before it checked the token, and hyper copied each answer into a buffer that never shrank.

| Option | Verdict |
| --- | --- |
| Deadlines alone | They bound the time and not the bytes. 3,000 uploads arrive within a second. |
| A budget that refuses when it is full | Those who stall then shut out everybody else. |
| **A budget in which the longest stalled give way after a second** (`79d08a0`) | A caller that moves is never the oldest. Small requests need no lease, so the usual path takes no lock. |
| One bound of 4,096 for all connections without a token (`79d08a0`) | Replaced in `2dd7bed`. Pools open connections before they use them, and a silent one has no buffers. |

The peak resident size of the keeper that was called, in MiB, after each step of one run. Freed memory is kept, so the steps add up.
The new figures are from just before `79d08a0`, in the development profile.

| Step | `0da52c1` | With budgets |
| --- | --- | --- |
| At the start | 82 | 77 |
| 3,000 stalled uploads of 256 KiB, with no token | 2,353 | 125 |
| 6,000 stalled heads of 16 KB | no higher | 372 |
| 3,000 stalled uploads with a token | no higher | 468 |
| 1,200 callers that ask for 1 MiB and do not read | no higher | 650 |
| 300 that pipeline 50 such requests | no higher | 650 |

The heads led to the lower bound of 2,048 strangers with buffers. The keepers that led the large entity grew by about 200 MiB in both
versions. Links between keepers have no budget but their own 32 MiB.
