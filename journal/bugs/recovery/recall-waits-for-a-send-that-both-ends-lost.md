# A transfer's recall got 503 for ever, after a recovery had undone a split

**Found by** the simulator: seed 1006000291 of `--lost-split --spare`.

**How it showed.** The transfer had committed just before a split, and its payer had moved to the child. The parent then went back to before the transfer. The child asked it every second how the credit had ended, and got no answer.

**Cause.** A receiver says nothing about a position that it has not taken, unless that is in a range which it has listed as lost. Such a range comes from comparing the two ends of a stream.
Here the parent was both ends, and they agreed. The same happens if the receiver is another shard that has lost commits at the same time.

**Fix.** A recovered shard already learns when each sender has delivered all that it had. From then on, it reports a send that it has not taken as lost, if that is of a stream which is over, and its entity has left the sending shard.
The last two conditions keep it from calling a send lost that a faulty leader asks about too early. The recall then gives the commit, with the credit as undelivered, as for any send that a receiver has lost.

| Option | Result |
| --- | --- |
| Look for the position in the salvage's lines | Not built. Their positions [can miss](grandchild-that-no-view-shows.md), and they have none any more. |
| Have the child give up all its open sends when it hears of the loss | Not built. Some of them have committed, and a caller would refund those. |
| Ask whether the sender has delivered all that it had | Chosen. It needs no new row or message. |

**Tests.** `a_recall_names_a_credit_that_the_parent_of_its_shard_has_lost` and `a_recall_names_a_credit_that_another_shard_has_lost_along_with_the_parent`.
