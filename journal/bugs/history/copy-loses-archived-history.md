# A copy lost its archived history when its original expired it

**Found by** a model, by reading.

**How it showed.** A cluster is restored from an archive with `--copy`, and the original then shortens its retention. The copy's feed and history got 503 for good.

**Cause.** A base only names archived history, and the copy went on reading it from the original's timeline.

**Fix.** The restore reads that history into the copy's rows, with the code that a backup uses. The copy then archives it in its own timeline.

**Cost.** The restore reads all archived history twice, and needs room for it.

**Test.** `a_copy_keeps_its_history_when_the_original_expires_it`.
