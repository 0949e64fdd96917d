# A crash left a deleted entity's data in the draft of a file

**Found by** an independent tester (a model), on real processes.

**How it showed.** A keeper was killed while it saved its divergence reports. An entity in those was then deleted, and its input and state outlived the erasure in a `.tmp…` file.

**Cause.** A file is replaced by way of a draft with a random name, and nothing removed the draft of a process that had died.

**Fix.** A keeper removes all drafts once it has locked its data directory. That costs one listing at each start.

**Test.** `no_draft_that_a_crash_has_left_outlives_an_erasure`.
