# A sound billing run was stopped, as its effects weighed as much as its largest sends

**Found by** an independent tester (a model), in [the stop of cycles by way of outcomes](sends-double-by-calls-and-outcomes.md). No release had it.

**How it showed.** An outcome handler paid two legs of each of 3,000 bills, and sent an invoice of 200 KB for one in 100. It was stopped as a multiplier with 5 sends waiting, at under 1% of the cap.

**Cause.** A handler's whole surplus was weighed by the mean size of its sends, although it was now made of small effects.

**Fix.** Only the surplus that the handler would have without effects is weighed so. The rest counts one each.

**Cost.** A cycle by way of outcomes whose sends are large is stopped only once its surplus is over 32,768 by count.

**Test.** `effects_do_not_weigh_as_much_as_their_handlers_large_sends` in `multipliers.rs`.
