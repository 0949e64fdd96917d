# The simulator had two workers make the very same mistake

**Found by** seed 1004000311 of `--tickets --lockers`: "the lockers' coins add up to -1".

**How it showed.** With 2 copies and a fault on every worker, a posting committed with an input that is no JSON. It was parked for good, and its coin was missing.

**Cause.** The simulator gives each worker another mask, as two machines that fail alike are outside the promises. But the injected damage set the mask's lowest bit.
Two workers of that seed had the masks 208 and 209, so both turned the input `1` into the byte 224. The product compared two equal copies.

**Fix.** The damage keeps the whole mask. No check changed, and the seed passes.

**Test.** `no_two_masks_damage_one_byte_alike`.
