# An entry that was malformed before it was sealed stopped its shard

**Found by** reading the code.

**How it would show.** A busy leader sends an entry before it applies it. If a bit had flipped in its framing, both followers would hold a sealed entry that they cannot read, and no election would remove it.

**Fix.** Such an entry is void as a whole. All replicas have the same bytes, so they agree on that, and the leader makes way as for any void item. A replica checks the seal again first, so damage in its own memory is still repaired from a peer.

| Not chosen | Why |
| --- | --- |
| Have the leader parse each entry before it leaves | It costs the main job a second pass, and leaves the time between that pass and the seal. |
| Void an earlier release's unreadable entry too | That one may have been confirmed, and a fault in the new build's decoder would lose it silently. |

**What is left.** A flip in the one byte of the entry's version, in the microseconds before the seal, still stops the shard.

**Test.** `an_entry_whose_framing_has_a_flipped_bit_stops_no_replica` flips every other bit of one entry.
