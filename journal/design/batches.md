# Batches over HTTP, in the clients and from files

**The problem.** A request for each call cost the port about 40 µs, half of it in the kernel, and cost Python 300 and TypeScript 75. Each open call
also held a connection, so both clients had grown queues, shares and a lobby, with [two](../bugs/clients/slow-bank-starves-client.md) open
[bugs](../bugs/clients/large-calls-fill-a-slow-link.md) that no tuning had cured.

All figures are from four cores of a host whose load was over 100, in builds without LTO. Versions took turns. Compare them with each other, and not with other entries.
**The rate within 20 ms on a quiet 32-core host was not measured.**

## The format

| Choice | Why | In place of |
| --- | --- | --- |
| A line has a `method` and a `path` | It becomes the same `Request` as a single call, so a new route works in a batch with no code. `POST /v1/reads` did. | `entity`, `handler` and `op`, which read better but need a second parser for every route, in the port and in each client |
| A digest on each answer's line | A caller acts on an answer before the stream ends, and a cut stream loses only what it lacks. | One digest in a trailer |
| A line that is not JSON refuses the batch | It is a sign of a truncated upload. Clients send a body as a string, so one caller's bad JSON fails only its own call. | A 400 for that line |
| A task runs the calls | Answers are counted against the budget as they arrive. If hyper polled the calls, a caller that read nothing would hold 10,000 states of 1 MiB uncounted. | A body that polls the calls |
| A request for each batch | It passes any proxy, and aiohttp can send it. | One duplex stream, or HTTP/2, which [cost as much as it saved](http.md) |

Checking the batch's digest again for each line would be quadratic. So each line is sealed with its number, the digest is checked once more, and the seal covers the line from then on.

## The port's cost

A driver kept 400 single deposits, or 10 batches of 80, open at one keeper. Figures are µs of the port's threads for a call: the median and the range of 15 turns.

| After | Single | In a batch |
| --- | --- | --- |
| `3219974c` | 43.1 (36.9 to 46.9) | |
| The route is parsed and the token hashed once, not three times. Only the first of an answer's two writings gets headers and digests. | 40.4 (33.8 to 47.9) | 17.5 (13.8 to 20.7) |
| A receipt is decoded once, not four times, and its ranges are appended without a search. | 39.0 (34.8 to 44.6) | 16.9 (12.7 to 19.9) |
| A call's future shrinks from 2,944 to 1,880 bytes, and in a batch from 2,464 to 1,320. | 38.3 (34.2 to 44.2) | 15.9 (13.0 to 17.7) |

Each step is within the noise. Deposits have no receipts, so the third row cannot show that change, which came from a profile: under a backlog of transfers, decoding
receipts was about a sixth of the port's time. Our first comparison showed single calls getting slower, because only the old build had LTO.

What is left of a batched call is flat: a quarter to write the answer twice and check its proofs again, a tenth to read the question twice, and a fifth in the client's links.
The checks against damage in the keeper's memory stay. A single call is a third to a half kernel, with one read and one write.

`halvard` at 10,000 a second, with three runs each, gave this processor time for everything in an invocation:

| Way in | µs |
| --- | --- |
| The Rust client | 208, 235, 200 |
| Batches of about 12 | 236, 194, 188 |
| Single calls | 289, 279, 295 |

The cores were full, so a slower run also made fuller batches in the keepers, which flatters HTTP. One run with batches had 252 errors, and single calls fell behind the rate in all three. Every audit passed.

## The clients

A batch holds its connection until its slowest call ends. A limit on connections would thus bring back the queue. Instead, requests to a keeper are spaced by 1 ms for each
that is open, up to 8 ms. A keeper answers within 3 s, which bounds the connections, and the same rule keeps a closed loop from breaking up into batches of one.
A call that is alone goes as a plain request, at once. A keeper sends a batch's 200 as soon as it has read it, so the client also knows what a link has carried, and keeps at most 256 KiB unconfirmed.

µs of the caller's processor for a deposit, in three turns:

| Client | Calls in flight | Before | After | Ratio of medians |
| --- | --- | --- | --- | --- |
| Python, asyncio | 500 | 499, 477, 400 | 39, 54, 34 | 12 |
| | 64 | 364, 301, 313 | 53, 67, 66 | 4.7 |
| | 4 | 475, 386, 551 | 479, 425, 508 | 1.0 |
| Python, threads | 64 | 315, 297, 325 | 111, 141, 93 | 2.8 |
| TypeScript | 500 | 75, 70, 98 | 12, 14, 10 | 6.2 |
| | 64 | 92, 76, 75 | 21, 28, 24 | 3.2 |
| | 4 | 184, 199, 185 | 260, 196, 278 | 0.7 |

The TypeScript runs warmed up with 500 calls in flight, which leaves the new client's path for a request colder. Warmed up with one caller, a lone call took 929 to 1,155 µs before and 939 to 1,115 after,
and Python's 922 to 1,257 and 748 to 1,109. Threads gain least, as each call still wakes one.
With 4 in flight from the start, the two TypeScript clients ran side by side for seven periods of 6 s. In the last four a call took 240, 244, 276 and 219 µs before, and 220, 228, 256 and 208 after.
The spacing cost 3 to 14% of their rate.

| Python, one run each | Before | After |
| --- | --- | --- |
| 50,000 calls at once | 17,785 time out | all commit, in 5.5 s |
| 30,000 at once on one account | 19.5 s | 3.2 s |
| 150 calls of 100 KB over 10 Mbit/s | none commits, and 60 MB are sent | all commit in 12.4 s, and 15.5 MB are sent |
| Deposits beside 2,000 payouts at a paused bank: p50, p99 and descriptors | 6 ms, 63 ms, 1,551 | 11 ms, 23 ms, 1,007 |

The last row shows the price of the spacing. Slow calls are still hedged to every keeper, which triples their connections.

Python's calls share timers in ticks of 5 ms, and check their names once. TypeScript finds a result's text with a loop in place of a regular expression. None of these was timed by itself.

### Lasting overload

The lobby had also shed load, and at first nothing replaced that. With one queue in order of arrival, a backlog grows until each call leaves just before its deadline, and then none commits.
A TypeScript client with a timeout of 2 s was offered 250 calls of 10 KB a second, over a link that carries 125.

| Order | Commits in each second |
| --- | --- |
| Oldest first | 105, 126, 112, 108, and then 0 for the other ten |
| Newest first while the oldest has used half its timeout | 99 to 140 in all twelve |

That is adaptive LIFO. It needs no estimate of the pace, which is what the lobby got wrong, and a burst whose calls share a deadline loses nothing by it.
Its price is that the excess stays in memory until it times out. With the caller's processor as the limit, Python committed about 1,300 a second before and 4,400 after, in one run each.

## Files

`invoke --file` uses the Rust client, which checks proofs itself. It ran 100,000 transfers from one account in 3.7 s.

- **Types come from the handler's schema.** Guessing from a cell would turn the account `007` into 7. `12.00` is refused for a whole number, as it is likely to be euros where the handler counts cents.
- **The whole file is checked first,** which keeps it in memory. Half a payroll is worse than none, and two rows with one key would otherwise pay once in silence.
- **A row waits for its entity's earlier rows of another handler.** A decline is final for its key, so a withdrawal that overtook its deposit could never be repeated. Strict order for each
  entity would run a payroll, whose rows share a payer, one commit at a time.

Of 82 variants of two small files, as spreadsheets and people save them, 35 gave the same requests and none was misread. Ten had other content, and the rest were refused. These showed that a JSON line with
`12.5` or `"N/A"` for a whole number got as far as the cluster, so such lines are now checked first too. Text is not normalized: `Zoë` with a combining mark is another key, as everywhere in Twinrun.

Later tests did find files that were misread:

| File | What happened | Now |
| --- | --- | --- |
| Sorted together with its header, with an optional cell left empty | The rows above the header passed for a title, and the exit status was 0. | A title has one cell, and is no valid row. |
| Semicolons, with `car, key` in the last row | That row passed for a header with commas, and none ran. | The first line that can be a header decides the delimiter. |
| The key `0001`, and then `1`, as a spreadsheet saves it | It paid twice. | The second file shows no damage, so the first is refused. |
| Two files joined, the second with a byte order mark | The mark became part of a key, which paid twice. | It is dropped at the start of any line. |
