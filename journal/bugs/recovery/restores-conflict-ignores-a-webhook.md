# A restore's conflict threw away the bank's word that it had paid

**Found by** an independent tester (a model), on real processes.

**How it showed.** The restored books lacked a payout. The bank's webhook reported it as paid, and an operator who had looked just before then closed it as not performed. Nothing was listed afterwards.

**Cause.** `cx.settle` did nothing to a conflict, as all other conflicts begin with their evidence.

**Fix.** The row keeps the report and shows it, and can then be closed only as performed. A repeat that takes the row's place gets the report as its settlement, as it would otherwise be lost there too.

**Test.** `no_operator_overrules_a_report_that_an_unbooked_payout_was_made`.

**Cost.** A new field of an effect's row, in version 8.
