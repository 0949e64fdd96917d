# One slow lead got a sound call a final `handler_failed`

## How it showed

A model that tested real processes found two ways. One worker's clock stepped back by two minutes while it led handlers that slept for 6 s. Or one worker read a damaged state, which made its
`cx.thread` work take far longer. Each call that it led failed for good after 60 s.

## The cause

Followers wait for the lead to say that a sleep or a thread is over. At 60 s they reported the request as overdue, unless it had lookups. So one machine's delay gave a crew's worth of reports.

## The fix

A follower reports a request only if every sleep and thread that it waits for is unfinished by its own measure too. A lead whose wall clock is over 5 s behind at the end of a sleep tells the keeper
that it is skewed, and the run goes to other workers at once.

Rejected: never letting a follower report. A handler that really sleeps too long would then hold its entity for a minute for each copy.

## The cost

A call whose lead is slow in a thread still waits for the attempt's 60 s before it runs elsewhere.

## Tests

`a_follower_does_not_blame_a_request_for_a_slow_lead` and `a_lead_whose_clock_steps_back_during_a_sleep_says_so` in `testing/handlers/tests/engine.rs`.
