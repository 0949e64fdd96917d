# Effects: attempts, expiring claims and pacing

## The problem

An effect's row held one claim and one answer. That is enough while an effect is sent once, and wrong as soon as
it is sent twice or outlives its sender. Each case below was run on the release (`0da52c1`) and on `3ac5e3a`, with
`twinrun dev` (6 workers, 2 copies, 2 shards) and the mock bank's `PUT /behaviour`. The account starts at 1,000, and
each payout is 1. Each is one run.

| The bank | Release | Now |
| --- | --- | --- |
| deduplicates, pays, loses the answer, and a gateway refuses the resend | paid, refunded, not listed | debited, `unknown` |
| deduplicates, gives the resend 409, and answers the first request at 35 s | `unknown` for good | closed as paid |
| stalls for 80 s, and pays after an operator's refund at 64 s | paid, refunded, not listed | `conflict` |
| pays at 20 s, while the sender is frozen and removed | settled at once; paid, refunded, not listed | settled after 30 s; `conflict` when the sender wakes |
| is paused for 36 s under `payout_now` | a final `refused` | 503, and the same key is paid once after the pause |
| takes 100 a second, and is resumed with 600 waiting | 100 paid, 500 `unknown` | 600 paid in 7 s, with 94 requests turned away |

## One row, many attempts

The row now lists its open claims and its unjudged answers, and has one flag for "an attempt that has ended may have
been performed". Three rules replace the special cases: any success decides, a refusal decides only if it is the sole
attempt that could have succeeded, and a new claim needs either proof against all earlier ones or a declaration.
`unknown` is no longer stored. It is what an open effect is when nothing more will be sent and nothing is awaited,
so a lost sender that comes back with its token unused reopens the effect with no code for that case.

Answers stay opaque to the shard, as only the handler's copies can judge them. For an inline effect that was the
hard part, because the answer used to go on the tape for good. These options were weighed on paper, and only the
last was built:

| Option | Why not |
| --- | --- |
| Judge every answer in an invocation of its own, and then tell the handler | One more crew and log entry for every payout, and the judge would have to pass the entity's hold. |
| Leave each "try later" on the tape, and loop inside `effect_now` | The tape and the count of calls grow with each attempt, and both have limits. |
| Put the answer on the tape provisionally. If it decides nothing, the copies suspend again with a ruling, and the shard takes it off | Chosen. The usual path costs what it did, and the leader treats it as any other suspension. |

"Try later" is a method of `Effect` and not a fourth variant of `Finding`. No handler can ever receive it, and a new
variant would have broken every exhaustive `match` on a finding, the example ledger's included. Nor is 429 "try later"
by default: only the author knows whether their service's 429 comes before the payment, and a wrong guess pays twice.

## Never sent

An inline effect that cannot be sent could wait for ever, end with a new finding, or be withdrawn. Waiting blocks the
account for the whole pause. A new finding makes a passing outage the final answer to an idempotency key. So the
invocation is withdrawn, which is safe because nothing has happened yet.

That nearly broke the restore runbook. An operator finds the payouts that the old cluster made among the *pending*
effects, and a withdrawn effect is not listed. Keeping a listed row for a withdrawn invocation would have needed an
orphan without a hold. A pause that a restore has set holds inline effects without limit instead.

## Fencing by time

The release let an operator refund once the leader believed that the sender had ended. A frozen process looks the
same. Now no belief about a process is needed: a claim expires, the sender checks that in the stream's `poll_write`,
and a refund waits for the expiry, 5 s of clock skew and 10 s of `TCP_USER_TIMEOUT`. The last term is there because a
frozen process's kernel goes on retransmitting. The times are borne out by two machines. The price is that a refund
after a worker's death waits 30 s, where it used to be immediate.

Expiry does nothing for a request that the bank already holds. The only evidence of that is its answer, so the
worker no longer resets the connection at 60 s. It listens for an hour, and since no keeper dials a removed worker, it
takes the answer to the leader as a client would. That path also replaced the reminders of a stopping worker.

What is left is a bank that stalls for longer than the fence *and* a sender that dies. No node ever learns of that
payment. The checkers excuse exactly that case (`History::unheard`), and fail on any other payout that is paid and
refunded without a `conflict`.

## Pacing and limits

A window on concurrency, as in TCP, was the first idea. It cannot work here: with a bank that answers in 1 ms, a window
of one in each of 16 shards is still thousands of requests a second. So the pacer controls the rate. It cuts only on an
explicit sign of load (429, 503, `Retry-After`). Cutting on any failure would let one destination that always gets 500
drive the pace to its floor, so plain failures only feed the circuit breaker, and only on an effect's first attempt.

| A cluster-wide limit by | Why not |
| --- | --- |
| an equal, fixed share for each shard | One busy account would get 1/16 of the limit, and a limit below the number of shards cannot be split. |
| gossip of which shards have effects waiting | Requests in flight overshoot whenever the set changes. |
| permits from the directory's leader | Chosen. It costs a round trip between keepers, and only for a service with a limit. Such a service waits while the directory has no leader. |

Senders are compared there too. At 10 payouts a second over six shards and six workers, one shard sees a given
worker every 3.6 s, which is too seldom to judge it in 5 s. Pooled, the simulator has it out in time in all five seeds of
`a_damaging_sender_is_out_within_five_seconds_at_ten_payouts_a_second`.

The rate at which a backlog drains (2,000 a second above new effects) is a guess. Its cost to other work's p99 has not
been measured on real machines.
