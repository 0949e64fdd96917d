# After a restore, a deleted ledger account kept money that the bank had paid

**Found by** an independent tester (a model), on real processes.

**How it showed.** An account paid out its balance and was deleted. After a restore to before the payout it had the balance again, and refused the repeat and every correction with 410.
A refund that came after a deletion was stranded in the same way.

**Cause.** A deleted entity can be corrected only by a posting, and the ledger had none for an account.

**Fix.** The ledger's `sweep` has a deleted account post its balance to a live one, where the payout is then booked. It first calls the account, and declines unless that call is refused, so it cannot drain a live account.
To keep the entity open until its payouts are booked would need no handler. But a customer's deleted account would then take any call, and a payout that no archive lists would still be stuck.

**Tests.** `later_deletions::the_later_payout_of_a_deleted_account_can_be_booked` in the `backup` tests, the simulator's `a_refund_that_comes_after_a_ledger_accounts_deletion_can_be_got_out`,
and the ledger's `a_sweep_takes_nothing_from_an_account_that_is_not_deleted`.

**Cost.** Three more handlers in the example. The runtime is unchanged, so another app needs such a posting of its own.
