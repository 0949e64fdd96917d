# Every user of the machine can read an archive in a folder

**Found by** an independent tester (a model).

**How it showed.** Under the usual umask, the objects had the mode 0644 in folders of 0755, with all states and inputs in them.

**Cause.** The modes were left to the library.

**Fix.** Before its first cut, an archiver takes all rights of other users from its timeline's folder. That covers an archive that release 0.5 began, but not its replaced timelines.
The group keeps its rights, as keepers on several machines may share the volume by it.

**Test.** `an_archive_whose_last_cut_is_damaged_can_be_given_up_and_no_other_user_can_read_it`.

**Cost.** Whoever restores from the folder must be in that group.
