# The executor, and what a copy costs

## Problem

Copies get the lead's events at different times: in the dispatch, one by one, or all at once in a
replay. They must still make the same calls. At the target rate there are about 1.3 million copies a
second, so a copy may cost a microsecond or two.

## Waking tasks

| Option | Verdict |
| --- | --- |
| Hand over each event as it arrives | Not built. Two events that reach one copy together and another apart give different winners of a race. |
| Record every poll on the tape | Not built. Every `spawn` and `join` would need a message from the lead. |
| Run to a standstill, then take one event | Chosen. A copy's state is a function of how many events it has taken, and tasks that wait on nothing outside cost no message. |

Three things followed that the plan did not have:

- A follower that has diverged can wait for an event that the lead never records, which looks like a
  slow lookup. So the keeper closes the tape when the lead reports, and the follower ends off the tape.
- A follower cannot know whether the lead will record more before an inline effect. So an open effect
  suspends at the first standstill, and lookups in flight are performed again after it.
- My first prelude stopped at the request for state, and so dropped a lookup made in the same `join`.
  A test written from the protocol's own comment found that.

## Canonical JSON

The first encoder built a `serde_json::Value` (`crates/proto/src/json.rs` at 520ae38). Its successor
lets `serde_json` write the text, and then sorts members in one pass. I expected a clear gain in
speed, and could not show one: in three alternated runs of `copy_cost` at a load average of 86, a
deposit took 1.0 to 1.5 µs with the tree and 1.0 to 1.4 µs without. The ledger's values have one or
two fields, and the noise was larger than the difference.

It stays because it is right. The tree rounded large numbers in a client's body, kept only the last
of two equal keys, turned NaN into a `null` that does not read back, and did not limit nesting.

The profile is flat: copying 12%, hashing 11%, allocation about 8%. The figures are in
`docs/guide/ledger.md`.

## Injected faults that agree

With `flip_write` on every worker, the answer must be `diverged`. But `{"balance":30}` has 112 bits,
and no comparison can catch two copies that flip the same one. I ran 10,000 seeded deposits in the
test kit, at 2 copies with both faulty:

| Damage | Wrong commits |
| --- | --- |
| One bit (`Hit::corrupt`, as the keepers' faults use) | 320 |
| 48 random bits XORed into one number (chosen) | 0 |

The burst also leaves the JSON valid, so a wrong balance travels as far as a real one would.

The first row is a limit of the method, not of the injector: two real machines that fail often, on a
small state, can agree. That is a reason to run 3 copies, and to quarantine early.
