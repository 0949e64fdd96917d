# Threads and batches

Two questions about a keeper's shell: should each lane own a thread, and how long may a batch wait?

## The problem

The [baseline](baseline.md) used 19 cores at 18,000 invocations a second and 23 at 47,000. So most of
its cost was fixed for each batch: wake-ups and system calls. A lane took a turn whenever anything
arrived, and each turn wrote to workers and replicas, which woke in their turn.

## The options

All of them are in commit `90969eb`, chosen by `TWINRUN_TRIAL_*` variables. `63c55af` added the first.

| Design | What it does |
| --- | --- |
| no wait | A thread and a runtime for each lane. A turn on every arrival. |
| shared | Lanes and links are tasks on one work-stealing runtime of 4 threads. No wait. |
| linger | Sleep for a fixed time before every turn. |
| pace | At most one turn in a set time, but only while the lane gets 2,500 calls a second or more. |

## Measurements

    twinrun bench --rate 45000,120000,200000 --seconds 3 --accounts 300000 --seed 4711 \
        --lanes L --shards 3L

The machine was a 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants.
**Each row is one run of 3-second stages**, so CPU is the column to trust. The two runs of pace 500
show the noise: p99 differs by a factor of two, and CPU by 4 to 7%. Every run that finished passed its
audit. CPU is seconds per 1,000 invocations, for keepers + workers. "Errors" means that some requests
were refused or not answered in time.

| Design | Lanes | 45,000/s: p50, p99 ms | CPU | 120,000/s: p50, p99 ms | CPU | Committed at 200,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| no wait | 4 | 8.4, 18 | 0.275 + 0.196 | 39, errors | 0.105 + 0.088 | 72,000 |
| shared | 4 | 11.9, 22 | 0.271 + 0.182 | 42, 92 | 0.099 + 0.076 | 102,000 |
| linger 250 µs | 4 | 12.7, 20 | 0.186 + 0.137 | 38, 94 | 0.090 + 0.071 | 91,000 |
| pace 250 µs | 4 | 8.0, 23 | 0.264 + 0.187 | 29, 122 | 0.099 + 0.084 | 89,000 |
| **pace 500 µs** | 4 | 10.3, 57 | 0.233 + 0.158 | 47, errors | 0.108 + 0.082 | 80,000 |
| the same again | 4 | 9.3, 25 | 0.223 + 0.156 | 30, 146 | 0.101 + 0.082 | 94,000 |
| pace 1 ms | 4 | 13.9, 40 | 0.183 + 0.138 | 29, 82 | 0.098 + 0.078 | 99,000 |
| pace 2 ms | 4 | 18.7, 27 | 0.128 + 0.104 | 32, 83 | 0.092 + 0.075 | 107,000 |
| no wait | 2 | 9.2, 19 | 0.142 + 0.132 | 295, errors | 0.075 + 0.067 | 41,000 |
| pace 500 µs | 2 | 15.4, 73 | 0.118 + 0.102 | 200, errors | 0.082 + 0.067 | 53,000 |
| pace 1 ms | 2 | 15.0, 35 | 0.116 + 0.104 | errors | 0.086 + 0.074 | 43,000 |
| no wait | 6 | 11.5, 28 | 0.324 + 0.198 | 45, 207 | 0.115 + 0.087 | 98,000 |
| pace 250 µs | 6 | 10.0, 22 | 0.315 + 0.200 | 55, errors | 0.115 + 0.088 | 79,000 |
| pace 500 µs | 6 | 11.6, 21 | 0.293 + 0.194 | 45, errors | 0.113 + 0.086 | 94,000 |
| pace 1 ms | 6 | 13.8, 22 | 0.265 + 0.177 | 50, 159 | 0.108 + 0.083 | 101,000 |
| pace 500 µs, one thread a worker | 4 | 10.2, 49 | 0.228 + 0.146 | 49, errors | 0.097 + 0.073 | 87,000 |
| pace 500 µs, mimalloc never purges | 4 | 10.6, 25 | 0.232 + 0.166 | 59, errors | 0.097 + 0.082 | 89,000 |

Pace 250 µs with 2 lanes did not finish within the 30 seconds that it was given.

## What was wrong in the guesses

- **Waiting was expected to raise the peak, and it hardly does.** At 120,000 a second the twelve lanes
  use twelve cores whatever the pace. A turn then lasts longer than any pace that was tried, so batches
  are full already. What is left is the cost of each invocation. A profile of the lanes, on a busy host,
  put the shell, Tokio and TLS together under 5%. Zeroing fresh pages took 13%, `memmove` 11% and the
  allocator 9%.
- **A thread for each lane was expected to beat the shared runtime on CPU, and it did not.** They cost
  the same. The shared runtime had a higher p50 at 45,000 a second, and did better in overload, perhaps
  because other threads take over the hottest lane's sockets. One run each does not settle either.
- **More lanes were expected to help.** Six cost more CPU than four and reached no clearly higher rate.
- **The first pace applied to every turn** (`TWINRUN_TRIAL_PACE_US`). A request takes several turns on
  its leader and followers, so a lone one would wait several times. It was replaced on that argument.
  Its runs shared the machine with 20 to 29 cores of other work and showed nothing.

## The choice

A thread for each lane stays. It had the lower latency below saturation, it lets a lane sleep without
holding up anything else, and it bounds the lane's inbox for free, since the readers stop while the
lane works. The evidence for it over a shared runtime is weak.

Busy lanes take a turn at most every 500 µs. At 45,000 a second that saves 18% of the CPU, and adds
1 to 2 ms to p50. Both of its p99 figures were worse than the one without waiting, which the noise
may or may not explain. Longer paces save more, and cost 5 to 10 ms of a 20 ms budget. Lingering saves
as much as a 1 ms pace, but it also delays a lone request. The pace should matter more as invocations
get cheaper, because turns will then be short at higher rates.

## A full link

A link first closed when 32 MiB waited to be written, so that both ends would know of the loss. But a
burst of large replies would close it, be asked for again as a whole, and close it again. This was
found by reading, not in a run. A full link now drops the newest messages and stays open, so what fitted
arrives and the usual resends fetch the rest.
