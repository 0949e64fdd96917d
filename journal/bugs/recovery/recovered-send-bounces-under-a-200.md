# After a forced recovery, a key answered 200 for a send that had bounced

**Found by** an independent tester (a model).

**How it showed.** Eight sends committed, and their keys answered 200. Their receivers' shard then lost those commits. The sends ran again, were declined, and refunded the payer. The keys still answered 200.

**Cause.** The sender keeps the first report of a send's end. A restore makes it forget such a report, and a recovery did not.

**Fix.** A recovered shard names its queued direct sends to every shard. The one that has their sender reopens them, as after a restore. That message is ahead of any bounce, on the same stream.

**Cost.** One message to each shard for every 64 such sends, and a new kind of message in protocol 8.

**Test.** `a_sender_forgets_how_a_send_ended_once_its_receiver_has_lost_that`.
