# Two lines of the manual contradicted the code

**Found by** a model that tested release 0.3.

`docs/guide/services.md` said that an abort kills a worker and leaves its effects `unknown`. The worker reports the request, finishes its effects and restarts, as `docs/operations/failures.md` says. `docs/internals/testing.md` gave 2,000 seeds for planted bugs, and the script tries 20,000.

The code was right in both, so the two lines changed. `abort` in `crates/specimens` and its tests already show the first.
