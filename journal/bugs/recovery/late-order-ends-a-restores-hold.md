# An order from before a restore ended the restored cluster's hold

An independent tester (a model) read a cluster's revision, restored its backup, and repeated an HTTP order with that revision and the new admin token. After any other change the order was obeyed.
It resumed the bank and accepted undated keys, and a caller's repeat made the bank pay 1,400 for 700.

A restore's first view has its pauses at revision 0, so no order seemed older than them. An order names its cluster, but over HTTP the keeper that takes the request fills that in.

| Option | Why, or why not |
| --- | --- |
| Give the first view the time of the cut as its revision | Not built. The old cluster's revisions go on after the cut. |
| Give it the time of the restore | Not built. Each keeper restores by itself, and all must reach the same view. |
| Put the cluster into the `revision` parameter | Not built. It changes the HTTP interface, and adds a second rule. |
| The restored directory's first entry counts as a forced recovery does | Chosen. It refuses every order that was issued before that entry's time. |

As after a recovery, this relies on the new cluster's clocks being past the old one's last change.
The refusal says "recovered" after a restore too. A first version reworded it, and a log of release 0.5 then replayed to another digest.

Test: `a_restored_directory_refuses_every_order_from_before_its_first_entry` in `crates/shard/src/tests/items.rs`.
