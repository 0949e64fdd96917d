# Retries ran on the same machines, and more than 3 times

A model that tested release 0.3 stopped three of six workers. A diverged call was then retried on the machines that had diverged, up to 60 times, until its copies happened to agree.
With one machine in quarantine and two down, a retry committed on the quarantined one.

That was by design, for availability: a retry reused its last crew or borrowed from the quarantine if no others were ready, and such a divergence was not counted.

A retry now never has a machine of its last crew or a quarantined one, so every attested divergence counts. If no such crew is in service, the scheduler hands the retry back at once,
and it does not hold up its entity. Counting the divergences of a reused crew was rejected, since one faulty machine could then reject a sound call for good.

It costs availability. With fewer than two crews in service, a diverged call may get 503 until workers return or it is cancelled, and one that is suspended holds its entity for as long.
A retry also waits for a fresh worker that is slow.

Tests: `a_retry_is_withheld_rather_than_run_on_its_last_crew_or_in_quarantine` in `crates/scheduler/src/tests/agreement.rs`. Four other tests required a retry to go on
at once in a pool of six with a worker down or stalling, which only reuse allows. They keep their limits, and now have six sound workers besides. Once its faults have stopped, the simulator's
operator now releases quarantined machines if fewer than two crews are in service.

**A test that this outdated.** One episode of `twinrun chaos` left five machines and required a call that had diverged to commit on them. At 3 copies that is the very retry which is now withheld, so every
long run failed. Such a call must now commit once the other workers are back, and all the other calls must still commit before.

A model that reviewed that change found it too loose: the cut could end before any bit had flipped, and a call with a flip in wait needed not run during the cut at all. The cut now lasts until a
flip has fired, and until each such call has committed or a keeper has answered that it diverged. Keepers may give the faulty machine none of the calls, so the five take turns until one has fired.
