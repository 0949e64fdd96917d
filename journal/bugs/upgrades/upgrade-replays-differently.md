# Two fixes made an upgrade stop the directory for good

A model that tested the operator's tools had 0.3 refuse a `build rollback`, and upgraded within a minute. All three replicas of the directory logged "both other replicas disagree", and no call committed again.
It did the same with a strike beside a replaced, quarantined machine. Neither bug was ever released.

An upgrade applies the log since the last checkpoint with today's code, and checks each digest. One fix had reworded the refusal, and another had changed which machines count towards the cap on quarantines.
Neither went by the cluster's version. Both do now.

The fixtures of each release hold one log, which reaches few branches. So to look for the same mistake, each release was patched to record what its replicas stored
(`crates/shard/tests/released-logs/record.patch`; 0.2 has no salt), and today's code replayed that.

| Logs from | 0.2 | 0.3 | Differed |
| --- | --- | --- | --- |
| The shard's and directory's tests | 3,784 | 3,812 | The two bugs. Also one test that writes rows by hand, and one that rehearses a later version |
| The simulator's cases | 4,617 | 16,243 | 1 |
| 500 seeds | 14,710 | 20,007 | 17 |

Those 18 fail at the same entry under the release that wrote them, so they are not differences between the releases. The likely cause is the damage that the simulator does to stores.
The tests keep some 850 logs of each release: those of its unit tests, and then, smallest first, those that state or note something new.

The fixes cost nothing. Tests: `the_logs_of_release_0_2_give_the_digests_that_they_gave_then` and its twin for 0.3, which fail without either guard.
