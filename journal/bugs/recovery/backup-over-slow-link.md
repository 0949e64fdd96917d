# No backup could be taken over a slow link

A model that tested on real processes found it. With 36 shards and a link of 20 Mbit/s, all 8 cuts failed even at `--rate 1`.

**Cause.** The command asked every shard for its first chunk at once, as the rate applied only after an answer. The client repeats a question after half a second, each repeat brought the chunk again, and some answer
then missed its 3 s.

**Fix.** A window limits the chunks on their way. It starts at one, grows while answers are prompt, and shrinks when they queue. A fixed window was rejected: one that suits 10 Mbit/s would leave a distant fast link idle.

**Cost.** At most 64 chunks, or 8 MiB, are on their way at once.

**Test.** `no_chunk_waits_long_enough_to_be_repeated_and_a_distant_link_is_still_filled` in `crates/backup/src/window.rs`, on a modelled link.
