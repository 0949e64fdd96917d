# The status said that a replica waited for a keeper that was running

**Found by** the simulator, once a new log item had changed its schedules.

**How it showed.** After a power cut, while elections kept failing, two replicas each said that they waited for the other's keeper to answer.

**Cause.** A replica took a link for sound only once the peer's replica had sent it a packet. Two that only answer a third one's campaigns send each other none.

**Fix.** The keepers' gossip of views shows a sound link too. Only the status reads that, and it costs no message.

**Test.** `between_campaigns_that_are_far_apart_only_a_dead_keeper_is_awaited` in `testing/sim/tests/cases/membership.rs`, unchanged.
