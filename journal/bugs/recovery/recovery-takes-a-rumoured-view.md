# `recover` published the view of a rehearsal's disk that had been set aside

**Found by** the simulator at 4ea81a044: seed 1005000207 of `--lost-commits --purses`, and seeds 1005000090 and 1005000450 of `--lost-split --spare`.

**How it showed.** One keeper booted on a rehearsal's disk while the directory had no leader. The operator set that disk aside, and later ran `recover`. Every keeper then had the rehearsal's view, with its policies for services.

**Cause.** A keeper kept a peer's newer view that it did not believe, until a directory judged it. If it then won the directory's forced election, it published that view, although no keeper of the roll call had it any more.
The mistake is older than the roll call. It took only one lost disk once [`recover` always forced its election](going-back-doubts-no-effect.md), and so the simulator met it.

**Fix.** The leader publishes its own view. The plan has already given it the newest of the roll call. Of a view that it does not believe, a keeper keeps only the version.

**Rejected.** Letting such a view lapse after a silence. A prompt `recover` would still take it, as would one that names the running keeper with `--gone`.

**Cost.** A true view that only a keeper named with `--gone` had is given up with that keeper, even if the source has heard of it. That was already so if the two had not met.

**Test.** `a_recovery_does_not_take_the_view_of_a_rehearsals_disk_that_was_set_aside`.
