# A renewed declaration of deduplication covers a key that the service has forgotten

**Open. Found by** an independent tester (a model), on real processes.

**How it shows.** A bank is declared to deduplicate for an hour, and the outcome handler is paused. The bank pays and answers 503.
The declaration is withdrawn or shortened, and the bank drops its keys. It is then declared for an hour again, and the handler is resumed. The payout is made twice, in 5 of 5 runs.

**Cause, by reading.** `fits_window` knows the first attempt's window and the present one, and none between them. A withdrawal stops an effect only when its next attempt is considered, which does not happen while an answer waits to be judged.

**Not tried.** The policy could keep the time at which it was last begun or lengthened. The bug has no test.
