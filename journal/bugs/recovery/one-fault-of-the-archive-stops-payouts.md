# One fault of the archive stops all payouts for good

**Found by** independent testers (models). The last row was found by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Over a sound link of 25 Mbit/s, no base and no restore ever ended. | The library gives a whole request 30 s, and 16 objects of 8 MB shared the link. | A read fails only after 30 s of silence. The library shows no progress of an upload, so that gets 30 s and one more for each 8 KB. |
| One keeper with a slow link kept its turn for ever. | Its small heartbeat got through. | It beats for 20 s for one cut, over all its tries. |
| `--keep-archive` freed nothing in a full bucket. | Expiry wrote before it deleted. | The old bases' rows and the old log go first. |
| An emptied last cut stopped the archive, even after `--no-archive`. | The archiver could not read past it. | A keeper that has seen the cut writes it again. Otherwise `--no-archive` drops it. It may be a fence, so nothing steps over it unasked. |
| A keeper could not start while the archive's volume hung. | Its start resolved the folder's path. | Only a `..` is resolved. |
| A keeper that was long away used up the log's hold for the archive. | Both had one deadline. | Each has its own. |

**Options.** A bound on the objects in flight would make a cut's small uploads wait behind a base's. A heartbeat for each stored piece would fall silent on a slow shared link, where all pieces end together.

**Tests.** `an_answer_that_keeps_coming_is_awaited_however_long_it_takes`, `a_keeper_that_keeps_trying_for_one_cut_falls_silent`, `expiry_makes_room_before_it_writes`,
`an_archive_whose_last_cut_is_damaged_can_be_given_up_and_no_other_user_can_read_it`, `a_folder_is_not_looked_up_when_it_is_named` and `a_keeper_that_has_long_been_away_leaves_the_archive_its_whole_time`.
No test has a slow upload.

**Cost.** On a slow shared link, all keepers upload the same log once a cut has taken 20 s. A server that takes an object of 8 MB and never answers holds that upload for 18 minutes.
