# Telling a bad machine from a bad handler

## The problem

A divergence says that copies differ, and not why. At 3 copies the odd one out looks guilty, but a
handler with two possible outcomes makes an odd one out in three crews of four. At 2 copies there is
no odd one. Quarantining wrongly shrinks the pool, and a nondeterministic handler would do it again
and again.

## Options

These were weighed by argument, and only the last was built.

| Option | Why not |
| --- | --- |
| Blame the minority | wrong for most divergences of a two-valued handler, and no use at 2 copies |
| One replay on a third machine | a coin flip sides with one copy every time |
| Count divergences per machine | with 15 workers the innocent crewmates' counts rise too, and a machine that errs in 1 handler of 10,000 takes too long |
| A hearing: many replays on many machines, the suspects among them | chosen |

A replay costs as much as a copy, so a hearing of 33 to 66 of them is cheap next to a wrong
quarantine. A coin passes 24 replays once in 16 million times. Replaying on the suspect too is what
lets a single divergence quarantine a machine that is always wrong, at any load.

## What the simple rule gets wrong

"The replays agree and one copy differs" convicts sound machines in these cases. Each has a test in
`crates/scheduler/src/tests/analysis.rs` or `chaos.rs`.

| Case | What happens | Remedy |
| --- | --- | --- |
| The handler reads the clock in whole seconds | copies straddle a second, and all replays fall in the next | a fault that does not repeat is replayed again after 1.1 s |
| The outcome depends on the host, and few hosts differ | the witnesses agree | an odd outcome that two machines share is not corruption |
| The lead's last event is lost or overtaken | followers end off the tape, and the lead looks guilty | see below |

With either of the first two remedies taken out, its test fails.

The lost event was a wrong guess twice. The first version (80dd2f5) let each request off one such
divergence and refused evidence from a tape that lacked an event. With 5% loss and 1 ms of
reordering, a report overtook its events and a sound follower got a strike. After that was patched
(fb9b29a), seed 8 of the chaos test lost the last event twice running, and was charged a retry. Both
were guesses at something that the lead simply knows. Its report now counts the events that it
recorded (b108ab7), the guesswork is gone, and 1,500 seeds of pauses, kills, skew and loss ended with
no divergence and no strike.

The simulator then found that a bit flipped in the keeper, in a part of the dispatch with no seal,
struck the worker that received it. Dispatches are now sealed (175a2ba).

## How many strikes

A machine that errs in 1 handler of 10,000 should be out by its third divergence. A hearing can end
undecided, so two strikes quarantine, which leaves one to spare. The price is a handler that is
nondeterministic so rarely that it passes its replays: among 15 machines, its first two strikes fall
on the same one time in 15. After that its strikes are spread, which raises the bar to three and then
raises the alarm.

The second look had a cost that no test of one lane showed. While the first strike waited 1.1 s, the
other lanes went on using the machine, and at a high rate they met more of its faults. On the real
cluster `--scenario worker-rarely-corrupt` took 5 divergences once and 3 twice, where 2 were meant.
Striking at once and retracting later could quarantine a sound machine for a second. So the hearing
*remands* the machine instead: all lanes avoid it for 1.5 s, and nothing is held against it.

## The cap

At first strikes could quarantine down to one crew. The simulator showed that the next divergence
then held its entity for ever, as its retry had no machines. Refusing to go below two crews would
keep a known bad machine in half of the crews of a 6-worker cluster. So it is quarantined, and only a
retry with nowhere else to go may borrow it (1e0a2e0).

The cap and the rule for witnesses later changed, for [several bad workers](several-bad-workers.md).

## A budget for retries

In the simulator, 3,000 calls in 3 s of a handler that always diverges, on three entities, kept a sound
call to those entities waiting for over 100 ms. Each also stood to be run four times by three copies.

| Option | Why not, or why |
| --- | --- |
| Drop retries that are over budget | The promise is three retries. |
| Let a retry wait at the head of its entity's queue | It would hold up every other handler on that entity. |
| Limit a handler to a fixed rate once it diverges | One poisoned account would throttle all deposits. |
| **Wait outside the queue, refill by time and by agreement, and refuse new calls while many wait** | 303 calls were let in, and each had its four attempts. |

Those 303 took 13,780 executions at first, not 3,636: the steps behind a divergence in a hot entity's run
are void, and were dispatched again each time. A run now shrinks when a retry has to wait or the last one
fails, which left 3,702.
