# Evidence for a final rejection

## The problem

In a run with 25 single-worker kills, a sound request got `handler_failed`. It had lost enough probes
([deadly-requests.md](deadly-requests.md)). No threshold cures that: from a keeper, SIGKILL and `abort` are the same closed socket. And the
replicas took the leader's word for `handler_failed` and `diverged` alike.

## Options

| Option | Verdict |
| --- | --- |
| More lost probes | It only makes the wrong answer rarer, and costs a worker each. |
| A worker writes its current request to a file, for its successor | Nothing restarts a worker under `twinrun dev`, and a kill leaves the same file. |
| The signal handler sends a last message | Links are TLS, so that is not async-signal-safe. |
| The crashed thread sleeps for ever, and the watchdog treats it as hung | Chosen (55138c5). |

A worker that survives its handler's crash can name the request, finish its open effects and restart itself, so an abort now costs no
worker and no unknown payout. A restart for memory can come before any keeper has heard, so the name crosses `exec` in the environment.
With no statement the request is only withheld, for 5 s at first.

The price is that the process runs for about a second after a bad memory access. What it sends in that time is sealed and compared as ever.

## A pool that is one worker short

With five of six workers up, a retry waited for ever for a crew disjoint from the last. Letting crews overlap would have weakened promise 3
and its checker. So an overlapping crew gets a *free* try: if it agrees the invocation commits, and if not no retry is used. Replicas
now refuse to charge a crew that overlaps the last.

## Texts that are not compared

Only `Error::retry` was reported, but `Error::bad_request` has the same fault, as neither is final. A decline's reason and a panic's
message are part of a final answer, and are still compared. For the same reason a suspended invocation that expires has a fixed message.
