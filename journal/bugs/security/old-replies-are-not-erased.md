# Some replies that release 0.4 stored are withheld but not erased

**Open. Found by** the developer of deletions.

**How it shows.** After an erasure, a deleted entity's old declines and failures are still in the keepers' files. No request gives them.

**Cause.** Such a row is stored under a hash of the entity's name and the key, and names neither. No commit leads to it.

**Why it stays.** The key is stored nowhere, so no search can tell whose row it is. To erase every such reply would take from living entities the answers that their keys are promised.

**Test.** `known_issue_a_decline_of_release_0_4_is_erased` is expected to fail.
