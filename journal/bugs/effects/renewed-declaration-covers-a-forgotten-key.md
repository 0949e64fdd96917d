# A declaration of deduplication covered a key that the service had forgotten

**Found by** independent testers (models), on real processes.

**How it showed.** Each of these paid one payout twice:

- A bank is declared to deduplicate for an hour. It pays, and its 503 waits to be judged, because the outcome handler is paused or the answer takes 22 s. The declaration is withdrawn, the bank drops its keys, and it is declared for an hour again.
- A backup is taken, the declaration is withdrawn, and the backup is restored. A new payout is then sent again to a bank that no longer deduplicates.

**Cause.** An effect knew the window of its first attempt and the present one, and nothing between them. A restore took over every policy of its backup, although a withdrawal is just what it may have lost.
This was the third fix of the same comparison, after a declaration that came later than the first attempt and a window that was made longer.

**Fix.** Two rules replace the comparison:

- A declaration is known by the revision at which its window last changed. The first claim stores it, and the effect is sent again only under an equal one.
- Every restore and forced recovery withdraws the declarations that are older than itself.

| Option | Result |
| --- | --- |
| Know a declaration by the revision of its setting | Not built. An order that changes nothing raises that too, so a script that repeats the declaration would stop all resends. |
| Add a field to `ServicePolicy` | Not built. That type is stored in views, logs and backups, so each would need a second encoding. |
| Give the beginning a subject of its own among the revisions | Chosen. Revisions already travel with the policies and merge by their maximum, so a beginning never goes back. |
| Have `recover` withdraw each declaration by its name | Not built. A shard's log can hold one that the recovered directory lacks, and would reinstate it. So the loss has a revision, and every merge drops the older declarations. |
| Keep resending if the window has only grown | Not built. It needs the comparison of windows again, for an order that is rare. |

**Cost.** Any change of a window leaves the effects that are then in doubt `unknown`, and so does the upgrade. After a disaster the operator declares again. The old comparison stays, but only to replay the entries of releases 0.5 and 0.6.

**Tests.** `a_renewed_declaration_does_not_cover_a_payout_that_was_sent_under_the_first` in the simulator, which catches `declaration-renewed.patch`, and `a_recovery_brings_back_no_declaration_whose_withdrawal_it_has_lost`, which catches `declaration-revived.patch`.
`a_declaration_covers_only_the_effects_that_were_first_sent_under_it` and `a_declaration_is_the_same_only_while_its_window_has_never_changed` in the shard, and `a_restore_brings_back_no_declaration_of_deduplication` on real processes.
