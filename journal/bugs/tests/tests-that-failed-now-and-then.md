# Three tests failed now and then

**Found by** CI, and by models that ran the suite on a busy host.

| Test | Cause | Fix |
| --- | --- | --- |
| `each_ending_has_its_exit_status_and_the_json_of_the_http_api` | The system. CI's log shows that `get --placement` named no leader. A new client waited for two views, on the belief that the leader's name comes between them. Another lane can answer those. | It waits for a read of the entity, which the shard's own lane answers after naming its leader. |
| The same | The test. It expected `--wait 0` to lose a race with the answer. | It invokes a paused handler, which can only end with exit 75. |
| `with_no_quorum_the_outcome_is_unknown_and_a_repeat_finds_it` | The rig. SIGSTOP stops each thread only when it next runs, so a "paused" keeper could still vote. | `Cluster::signal` waits until the kernel reports the stop. That covers every test that pauses a node through it. |
| `damage_around_an_effect_is_caught` | The test. An order for a fault lists the nodes that took over 1.8 s as unreachable, as documented, and the test expected none. | The API tests repeat such an order until every node has answered. |

On a host with a load average over 300, two API tests got 503 where they expected 400. The leader had changed during the request, and a keeper no longer vouches for a refusal then. The rig repeats a request after that one answer, as a caller would, and still requires the 400.

A fourth, `two_accounts_that_wait_for_a_silent_bank_hold_up_nobody_else` in the simulator, passed only on its one seed. Its shard split by itself, and a handover can take longer than the test's 20 ms. It is about accounts that share a shard, so it now
runs with that split off, and on five seeds. `no_call_waits_long_for_a_split` bounds the wait for a handover.

## The API's tests starved each other

In three runs of the suite, four different API tests failed once each. Two showed bugs: [a status that gave up](../interfaces/status-gives-up-after-a-second.md) and [a type that went unchecked](../clients/early-client-takes-any-type.md). In a third, all three
keepers missed the second that a question to every keeper allows. The runner had started 32 clusters at once, with some 300 processes, and the load average was over 400. These tests now take turns, at one cluster for four cores. No test's own
limits or load changed, and the other suites run as before.

The fourth, `a_keeper_that_stops_answers_a_poll_that_waits`, got 503. It stopped the keeper without knowing that the poll had begun to wait, and a poll whose first read gets no answer for 10 s ends so. It now first waits for a later read of the feed.

A model that checked these changes found the test of a misspelt type looser in time, as a first read that was always wrong would pass, and the poll's narrower, as no signal arrives during its first read.

## More that assumed a quiet cluster

| Test | Cause | Fix |
| --- | --- | --- |
| `a_cluster_that_was_killed_under_load_opens_whole` | The list of divergences named a keeper as unreachable, and lacked its reports. | It checks the first list that every keeper has answered. |
| `a_quarantined_machine_gets_no_work_until_it_is_released` | 39 of 40 calls were timed. By reading, a leader had changed during one. | `each_call_is_counted_and_timed_once` now requires the exact counts, of 40 calls during which no leader changed. |
| `a_split_that_waits_for_a_keeper_stops_neither_the_others_nor_backups_and_can_be_cancelled` | One of the five serving shards had no leader in the one status that it read. | It waits for a status in which all have one. |
| `a_burst_of_thirty_thousand_keeps_its_order_across_changes_of_leader` | It failed twice at load averages over 200, as 15,000 sends to one entity had not all arrived within its client's 60 s. That made it a test of speed, and it could not tell a slow host from a stall. | It waits for up to 15 minutes, and fails after any minute in which no send arrived while a call was open. A first version repeated the calls, and a model that checked it found that it would pass a lost receipt. |
| `a_replaced_keepers_old_machine_boots_again_and_changes_nothing` | Its callers had not reached all eight accounts when the pauses ended, and an account with no deposit does not exist. | Each caller makes at least eight deposits. |
| `a_keeper_that_moves_to_the_machine_of_a_peer_stops` | The keeper served for a moment, once, beside several builds. It did not recur in 96 runs. By reading, its saved view lacked the peer's machine, or the peer took over a second to answer. | It waits until the saved view has that machine. The second cause would still fail it. |

`an_upgrade_rolls_forward_and_back_and_is_finished_with_no_client_error` failed in that run too: half of 400 calls waited for about 10 s, and 29 timed out. Its logs were not kept, and it passed 32 runs at load averages
up to 285. A stall of the shared disk would explain it, but that was not shown. The test is unchanged.

A model that read the last three changes found their assertions on safety the same. It judged the burst's test looser in time, the old machine's able to pass with no deposit during its pauses, and the moving keeper's narrower,
as it no longer covers a view that is saved late.

## A fault missed one worker

`damage_around_an_effect_is_caught` failed once beside eight builds. Its fault was on five workers of six, and the sixth sent the effect. A local cluster counted as ready once its first keeper listed every worker,
and the order had gone to another keeper. That its view was behind is known by reading only. A cluster is now ready once every keeper lists every node.

## The tests of backups starved each other too

`a_callees_effect_that_an_archives_cut_has_is_unknown_and_is_not_listed_as_later` failed in CI. Its set-up replays cuts until one has caught a part of an atomic call on its way, and gave up after 60 s.
In 120 runs, 41% of the first cuts had one, and no run needed more than five. But beside 31 other clusters one replay took 29 s, where it takes 0.2 s alone. So the test had two or three attempts.

Five set-ups that win a race by repeating it now count their attempts, and not their time. These tests also take turns, as the API's do. No assertion changed.

`the_full_stop_of_an_upgrade` failed once at a load average over 500. Its set-up withheld effects by one command each, and an inline effect that has waited for a paused service for 30 s is withdrawn. It now withholds them all at once.
