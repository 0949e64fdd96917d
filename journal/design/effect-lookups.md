# Settling an unknown effect by a lookup

## The problem

Each death of a worker left its open payouts `unknown`, and a person looked every key up at the bank. Many banks can answer that question themselves.

## The choice

The leader logs a step for an unknown effect, and the replicas post a send to its outcome handler with a purpose of its own. The crew runs the effect's `lookup` as an ordinary prelude,
and ends with a finding. A final one takes the path of a webhook's settlement, so the wait for claims, the comparison with late answers and conflicts needed no new code.

The other options were weighed on reading, and none was built.

| Option | Why not |
| --- | --- |
| Send the lookup under a claim | A read needs no token, and the row would have to store a second request for every payout. |
| A timer in user code that calls `cx.settle` | It costs every payout a timer, and each author would have to get the rules right. |
| Reuse the purpose of an outcome | A late answer could not be judged while a lookup was open, and a parked lookup could not be discarded. |
| Name a `Lookup` type | Its `interpret` does not see the effect, so it cannot check that the bank paid this very request. |
| Store "has a lookup" in the effect | Effects lie in lists inside sealed outcomes, whose encoding cannot grow. |

## Costs

- An unknown effect with no lookup costs one run of a crew, which finds that out.
- Lookups have a fixed pace of 50 a second, so they cannot replace a webhook for a bank that answers every payout with 202 at a high rate.

## What nearly went wrong

The first sketch looked up every unknown effect. But discarding an outcome handler also makes its effect unknown, and a settlement then runs the handler afresh, with its inline effects under new keys.
A lookup would have paid those twice with nobody asked. So the right to be looked up is a field that an effect gets when it is issued and loses at a discard. Rows of earlier releases lack it.

A lookup is a send from an entity to itself, and those run in order. At a bank that hangs, each would have held up the entity's outcomes and timers for 5 s, so lookups count as another sender.

A review found the same fault after a restore. The replaced cluster may have run the outcome handler, and paid through a second bank when the first refused. The first version
looked such an effect up once its service was resumed, and would have run that handler again. Now a restore, a forced recovery and `effects withhold` end an effect's lookups too.

The field is one of the row's `Extras`, which must end their encoding, and a restore logged whole rows in the middle of an entry. Rows with the field hid that. One without it, as of release 0.4,
would have made the restored shard's first entry unreadable. A restore now logs only the fields that it needs.

Lookups first ignored a service's limits. On real processes, a stalled bank with `--in-flight 5` held 10 requests: five payouts and their lookups. Now such an effect waits until its request has ended, and the limits slow
the lookups' pace. Giving each lookup one of the limit's permits would be exact, and was not built: it would join two queues, and unknown effects could then keep new payouts waiting.
