# `sends bounce` failed while the directory had no leader

**Found by** a model that tested real processes.

**How it showed.** With two of the directory's keepers dead, it exited 75 for a send whose shard still served.

**Cause.** It asked for the directory's latest view, which takes a commit there, only to find the shard's root.

**Fix.** A root never changes, so any view that has the shard will do. It costs nothing.

**Test.** `an_order_about_a_send_reaches_its_shard_while_the_directory_is_down`.
