# `disk copied` saved torn books as a backup that passed every check

**Found by** an independent tester (a model), on real processes.

**How it showed.** Six keepers under load were snapshotted about a second apart. `disk copied` and `backup --verify` exited with 0, and the export had dozens of credits with no debit.

**Cause.** Each shard came up as of another moment. The new leaders compared their streams, listed the differences as lost sends, and went on from there.
The command took its cut after that, when the positions of every stream fitted again.

**Fix.** A keeper records when its disk was first opened as a copy, and tells the command. Before the manifest is written, the cut is refused if it has a loss from that time on,
so a repeat of the command is refused too. It is also refused if the two ends of a stream have different epochs for one position, which is how such a loss looks before it is listed.

**Cost.** The command reads its backup once more. The file `home` and a keeper's answer have a new field. Copies that release 0.5 has opened have no such time, so every loss on them counts.

**Not done.** Holding the copies' streams still would have let the existing check find it, but a split that was under way could then never end. `disk moved` opens such disks as production, and still cannot tell.

**Tests.** `only_a_loss_that_the_copies_have_found_counts`, `a_probe_does_not_stand_in_for_a_send_that_its_sender_lacks`, and the end of `a_shard_that_lost_its_first_sends_to_another_lists_them_and_can_be_backed_up`.
