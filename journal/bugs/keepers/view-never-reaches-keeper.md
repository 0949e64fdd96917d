# Sound keepers never elected, or never learnt the view

**Found by** models that tested release 0.3.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a power cut in the directory's own move, it never elected. | The newcomer became an elector by a view that it had not saved, and opened no replica after the restart. | A replica opens only once its view is saved. |
| After a full stop, a keeper at a new address stopped every shard. A keeper whose old view had its peers' former addresses never caught up. | Nobody answered on a link from an address that the view lacked, and only the directory, which needed that link, could change the view. | Such a link is kept, and used once a dial of the listed address fails. A keeper that has moved also sends its join over those links, as it may lead the directory where no client can reach it. |
| A Rust client that outlived `recover` took no view of the recovered cluster. | Its lost view had a higher version. | [Versions jump at a recovery](../recovery/old-view-outlives-recovery.md). |

**Rejected.** Acting on no view until it is saved would delay a pause, and a full disk would hold it up for good. Always answering on an unlisted link would let a replaced process take its successor's mail.

**Cost.** A move or a split waits for one more write of the view. Views are saved up to every 20 ms, where it was 100 ms.

**Tests.** `a_keeper_gets_no_vote_by_a_view_that_it_has_not_saved` in `testing/sim/tests/cases/views.rs`, and `a_keeper_that_every_election_needs_comes_back_at_a_new_address` in `crates/twinrun/tests/deployment/addresses.rs`.
