# Queries

## The problem

A read gives an entity's raw state, so every caller had to repeat the application's arithmetic, such as a card's balance less its holds. Asking a handler
instead cost an idempotency key, a version and a line of history.

## The choices

The options were settled by argument, and only the chosen ones were measured.

| Question | Option | Verdict |
| --- | --- | --- |
| Where it runs | Outside the log, with the client comparing attestations | It spares the entry, but needs its own retries, blame and freshness. |
| | **As an ordinary turn with its own `Origin`** | Chosen. Replicas check it against the entity's state and answer without a row. Pauses and trials hold with no new code. |
| How a write is noticed | Encode the state afterwards, and compare | The first version did this. A migrated state differs from its record without any change, so it had to be loaded and encoded twice. |
| | **Fail on a mutable borrow of the state** | Chosen. It encodes nothing. A change through a `Cell` goes unnoticed, and is dropped. |

## What went wrong

- Refusals are logged, and a void item deposes its leader. With the first version's order of checks, a misspelt query with a read token would have forced an election.
- The client doubts a refusal after it has sent a call twice, as the first send may have committed. So `twinrun query` with a wrong name waited out its time and said "try again".
  A test on real processes found it. A query commits nothing, so its refusal is now believed.
- A query's input is JSON in the URL. openapi-typescript gives such a parameter the type `string`, so the typed TypeScript client checks only a query's name and result.
- A query's seal covered its nonce, and requests are withheld by their seals. So each repeat of a query that hung restarted a crew: 18 workers in 37 s, while all 20 calls
  on its entity got 503. The seal now leaves the nonce out, as the query's ID covers it. The same test then cost 4 restarts in 60 s, and 2 of 479 calls got 503.

## Measured

The ledger's `covers`, one call at a time, in three rounds of 1,000 calls (50 on the command line). Three keepers, six workers and the caller shared four cores,
in the dev profile, on a host with a load average of 60 to 75. So trust the comparisons more than the times.

| Interface | p50 of each round, ms | Worst p99, ms |
| --- | --- | --- |
| Rust | 2.1, 2.0, 2.0 | 5.1 |
| Plain HTTP | 2.5, 2.6, 3.6 | 8.9 |
| Python | 3.1, 3.7, 4.5 | 10.2 |
| TypeScript | 5.2, 4.2, 3.4 | 11.9 |
| Command line, with its start | 16, 19, 15 | 50 |
| A read in Rust | 1.5, 1.0, 1.5 | 4.3 |
| A deposit in Rust | 2.1, 2.0, 2.1 | 5.2 |

A query takes as long as a commit, as it makes the same round trips. With `--diaries`, the simulator's first seed catches each of the planted bugs `query-version` and `query-refusal`.
