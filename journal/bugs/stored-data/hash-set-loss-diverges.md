# The message about a loss in a hash set made copies diverge

**Found by** a model on real processes.

**How it showed.** A member of a `HashSet` would not read back. The call ended as `diverged` instead of failing, sends did not bounce, and sound machines got strikes.

**Cause.** The message named and paired elements by their position, which in a hash set differs between copies. Copies compare that text.

**Fix.** Elements have no position. Those that read back whole are set aside, and the least of the rest by fingerprint is paired with the one that it shares most with.

Keeping positions for lists was rejected: a `Vec` may have been collected from a hash set.

**Cost.** A message says `held[..].fee` where it said `held[3].fee`.

**Test.** `every_copy_names_the_same_loss_in_a_hash_set` in `testing/handlers/tests/lossless.rs`.
