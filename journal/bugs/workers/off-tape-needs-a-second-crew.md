# A deployment holds an entity while there is no second crew (open)

**Found by** a model that tested the SDK on real processes.

**How it shows.** Five workers at three copies were replaced by a build that makes one more call before an inline effect, while the bank took 12 s. The paid invocation still held its entity after 332 s, and every operator's order was refused.
With six workers it was repaired at once. Nothing is lost.

**Cause.** A resumed invocation that leaves its tape counts as a divergence, even if every copy does. It ends only after its retries, and each needs a crew that shares no machine with the last.

**Why it is open.** No cure was built. The limit of 300 s takes only endings that all copies attest, and this one is never attested, so a cure changes what replicas accept. Add a worker. A test that is expected to fail shows it.
