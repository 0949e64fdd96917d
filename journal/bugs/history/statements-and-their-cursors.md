# A statement had commits from outside its period or from two pasts, and a good cursor expired

**Found by** models that tested release 0.3.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `order=oldest` and `after` an hour ahead, over half of the answers had commits. | `after` became a version once, and commits that landed after that were not looked at. | Each commit is checked against the period. | `commits_that_land_during_a_request_stay_out_of_a_later_period` |
| After `recover`, a statement went on with other commits under the same versions. | Its cursor had only a version. | The cursor has the version and time of the newest commit given, which is looked up again after each question. | `a_cursor_past_lost_commits_stays_expired_however_the_shard_grows` |
| A keeper on a disk of an earlier cluster answered 410 to a good cursor. | It compared the cursor's timeline with its own view, and asked no shard. | It first needs an answer through a shard's log, which a stray keeper cannot get, so it answers 503. | `a_keeper_of_an_earlier_cluster_with_the_same_credentials_changes_nothing` |

The last commit given would not do as the anchor: newest first, it can outlive the newer ones of its own page.

**Cost.** Each question of a history but the first is followed by one for a single commit. A cursor that release 0.3 gave has no anchor until its next page.
