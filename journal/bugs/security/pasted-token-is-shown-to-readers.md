# A pasted token is shown to readers, and the audit log mangles a name that looks like one

**Found by** an independent tester (a model).

**How it showed.** An admin token in the note of a settlement, a discard or a quarantine was listed whole for a `read` token, and lay in the keepers' files.
The deletion of `account/twr_1001` was recorded as `account/twr_...`.

**Cause.** Tokens were left out of the audit record alone, out of all of its details, and by their prefix alone.

**Fix.** The client leaves them out of `note` and `by` before it seals an order, which covers the HTTP API too. A token is the prefix and at least half of its digits. A deletion's record has its entity's name as it is.
Notes that release 0.5 stored stay as they are, so replace a token that was pasted into one.

**Test.** `a_pasted_token_is_stored_nowhere_and_a_name_that_begins_like_one_is_kept`.

**Cost.** A rule of version 8, as a replay of older entries must still mangle the name.
