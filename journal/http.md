# HTTP at the peak

## Links and clients

p99 was 82 ms at 30,000 a second. Each keeper had nine HTTP threads, each with a link to every leader, and
every link costs a leader a write in each turn. Two threads are now the default. Then the generator fell behind: its
general-purpose client took 65 µs a request, and more while it opened connections.

| The generator at 45,000 a second | Its CPU s per 1,000 | p99 in ms |
| --- | --- | --- |
| hyper-util's pooled client, HTTP/1.1 | 0.070 | 33 |
| HTTP/2, and keepers that serve it (`e7b46b5`, removed in `6bc4d72`) | 0.078 | 31 |
| **The workers' own client, HTTP/1.1** | 0.057 | 15 |

HTTP/2 saves system calls on both sides, and spends as much again on headers and streams.
