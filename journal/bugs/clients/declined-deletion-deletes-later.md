# A deletion was declined, and then paid out and deleted

**Found by** an independent tester (a model).

**How it showed.** One `client.delete` raised `Declined`, and the entity was deleted afterwards. A paused keeper was enough, and so was a bank that took 0.4 s to refuse the handler's payout.
A deletion that was repeated after a restore paid its payout again, under another key.

**Cause.** A keeper made a random key for each `DELETE`, and so did the Rust client for each call. So each hedge, retry and proxy's copy was an invocation of its own.

**Fix.** A deletion takes an idempotency key in every interface, and nothing makes one up. All that name none have the undated key `(delete)`. Once that key has ended, such a request gets 400 if the entity has a state.
`--undated-keys refuse` lets a deletion's key pass, since a restored cluster refuses a dated one and a new one would pay again.

A keeper cannot tell a late copy of a request with no key from a new try. These options were weighed by reasoning, and only the last was built.

| With no key | Verdict |
| --- | --- |
| Each client makes a random key for each call | A proxy still repeats plain HTTP, and a repeat after a restore still pays twice. |
| The key is made from the entity's version | The copy that waited at a paused keeper sees a later version, and deletes. |
| Effects' keys are made from the entity | A bank that has refused once would repeat that refusal for ever. |
| Always 400 | Safe, but it breaks every program that deletes. |
| One fixed key, whose outcome is always given | Safe, but an emptied account is told `balance_not_zero`, and a second deletion gets 200 and does nothing. |
| One fixed key, and 400 where its outcome may be stale | Chosen. It also makes the clients of release 0.5 safe. |

**What the first fix got wrong,** as another tester found. It took a recall that had timed out for one whose key still ran, and so gave a stale outcome after all. Only the leader's own word for that now counts.
And it gave 400, which says that nothing ran, to the repeat of a deletion that had committed or paid. That now gets `key_reused`. The last two tests in `api/deletions.rs` show both.

**Cost.** A second try needs a key. A deletion with no key costs a recall, and a read if it is a repeat. If its 409 is lost, the repeat gets a 400 that quotes the reason.

**Tests.** `a_late_copy_of_a_declined_deletion_deletes_nothing` in `crates/twinrun/tests/api/deletions.rs`, and the test of a deleted account in each of the Python and TypeScript clients.
