# Review

A reading of the safety-critical code against the seven promises, by a model that wrote none of it.

Read line by line: `keeper` (replica, machine, leader, lane, seats and steward, the rendezvous's crews),
the worker's claims and player, `sdk`'s services, `client`'s calls, `storage`'s log and checkpoints, and
authorisation in `net`, `server` and `http`. Not read: `backup`, `bench`, `check`, most of `sim`, blame
and the CLI. They had only the mechanical checks under "Design".

## Fixed

| Finding | Cause and cure | Test |
| --- | --- | --- |
| A replica with a damaged store could stay out until a restart. | A store that a merge finds damaged never ends its checkpoint, on purpose, so that its log is not compacted. The import of its replacement waited for that checkpoint. Each side was right by its own comment, and the simulated store always finished. The import no longer waits, as checkpoints are saved in order. `Store::check` also lets it drop a copy that goes bad while it is saved. | `a_store_is_replaced_although_its_checkpoint_never_ends`, which failed before; the order is held on real files by `damage_that_a_merge_finds_fails_every_read` |
| A replica that stays corrupt copied snapshots without a pause. | The pause now doubles from 10 ms to 5 s. A longer cap would spare the peers more, but the shard has no spare replica meanwhile. | 372 snapshots in 10 simulated seconds before; the case now demands under 20 |
| An effect settled as performed, and then proven unsent, was not listed. | The entity stayed debited for a payment that never left. Only late *answers* were compared with a settlement. It is now a conflict. | `an_effect_that_was_never_sent_contradicts_a_settlement` |
| A decline after an inline effect did not name that effect. | The shard listed the orphan, but the client dropped it from this one ending. | `a_decline_names_the_inline_effects_that_may_have_happened` |
| Reads were limited by number alone. | 16,384 reads of a 1 MiB state would be 16 GiB on the leader. That is arithmetic: it was not provoked. Open answers are now held to 16 MiB a shard, at the price of one more lookup for each read on the leader, which was not measured. | `reads_whose_answers_would_not_fit_are_put_off_and_then_answered` |
| One frame could crash a keeper. | A vote in term 0 passed our check if it was also marked as rejected, and `raft` panics when it answers one. No correct peer sends term 0, so all are refused. Found in `raft`'s source; the garbler had not hit both fields at once. | `a_vote_in_term_zero_is_refused`, which panicked before |
| A keeper could be removed while a seat was being vacated for it. | With no other keeper to take the seat, the old holder stayed out of its group for good. | `a_keeper_that_a_shard_is_moving_to_cannot_be_removed` |
| A full disk showed nowhere. | It is a warning in `/v1/cluster`, a metric and an alert. | `each_keeper_with_a_full_disk_is_named_once` |
| `traceparent` departed from W3C Trace Context. | The Rust client passed on any text. HTTP dropped later versions with more parts, and took the first of two fields. | `only_a_well_formed_traceparent_is_passed_on`; the two fields have no test |

Only the tests that say "before" were run against the old code.

A voluntary seat move that lost an entry was closed by `replica/departure.rs` before this review. Its
argument holds on reading.

## Looked for and not found

The three libraries were checked in their source. RFC 9457, RFC 9530 and W3C Trace Context were checked
from memory of their text. RFC 9457's section 4.2.1 and section 2 of RFC 9530's source were opened
afterwards, and the code agrees with both. Digests in trailers are ignored, which the latter allows.

- `raft`: stubs go only to reads that need no content, a short read for a follower is allowed, and the
  dropped `commit_term` and transfer context matter only with features that are off.
- hyper: connections are driven by hand, so nothing retries or follows a redirect, and a request is used
  again only when hyper gives it back unwritten.
- rustls: links do not resume sessions, and send no early data.
- A way to send an effect twice, or to get a reply past its proof.

## Left

- Fencing believes a refused connection, and a new process under a worker's name. A firewall that
  rejects, or a name started twice, lets an operator settle as not performed an effect that may yet be
  sent. Comparing machines would help only a leader that knew the old process. The manual states it.
- A paused first sender can wake after a deduplicating service's window. A claim with an expiry would
  narrow that, and cannot close it. The manual states it.
- IDs have no retention. The manual says that they are kept for ever.
- `tracestate` is not passed on, as that needs a new field in stored requests.
- Two operators who edit one service's policy at once can undo each other: it is read, changed and set.
- Any token with the `invoke` scope can make a leader hand over, ever more seldom, by distrusting a reply.

## Design

- `replica/mod.rs` held both a replica's life and its messages, and the nemesis also listed the troubles.
  Each is now two files, and no file was then over 400 lines.
- Of the 40 closest pairs of repeated lines, one was a type written twice (`PayoutOutcome`). The others
  are imports, signatures, fields of the same shape, or test handlers.
- Two unused dependencies and one unused parameter are gone. No public item is without a second mention.

# Second review

A model that wrote none of it read what changed from b559fb3 to 35b4fba in `keeper`, `storage`, `client`,
`net`, `server` and `sdk`, and then ran the fault tests. It did not review the pinning in `local`. Its own
four fixes have had no second reader.

## Fixed

| Finding | How it showed | Cure | Test, which failed before |
| --- | --- | --- | --- |
| One flipped bit in a vote could lose an acknowledged write. | Simulator seed 56793 on abd6c81. A candidate's index 307 arrived as 4403, it won, and its shard never served again. In a script, a balance of 110 went back to 100. Votes had never been sealed. | Votes and their answers are sealed (d7d800d). | `a_candidate_seems_to_hold_more_than_it_does` |
| A seat's move could hang for good. | Seed 144261 on 0e36813. A lane believed in the wrong leader of the directory, so the true one's term was no news to it, and its resignation never arrived. | A supposed leader that names another is forgotten (35b4fba). That seed passes with only this added. | `a_lane_believes_in_a_leader_that_never_was` |
| Lookups never recovered from a service's stall. | By reading, and then with 2,000 lookups a second and a 1 s timeout. After the stall none succeeded: each got its paced connection just in time to be cancelled. A service that closed its connections fell to under 10 a second. | Only the pool's growth is paced (04ac9e9). Both cases then served all 2,000. | That probe was not kept. `more_connections_are_paced_and_lost_ones_are_replaced_at_once` holds the rule, and was not run on the old code. |
| A follower far behind could use up the allowance of the one that commits waited for. | By reading. In a script a commit waited 30 virtual ms, and now 10. | The one that is least behind goes first (abd6c81). | `a_follower_far_behind_does_not_starve_the_one_that_commits_wait_for` |

The client's throttle can give a 429 to the repeat of a key that has committed. That is true of the
request and not of the key, and the manual now says so.

The simulator's two findings were one seed in 100,000 each, and both needed a flipped bit in a message.
Sealing votes moved the bits of every Raft message, so seed 56793 no longer replays: the script stands for it.
Seeds 0 to 99,999 passed on d7d800d, and 200,000 to 299,999 on 35b4fba.

## Runs beside the chaos test

All were `twinrun dev` under `halvard`, on a host that also ran the simulator, and each ended with
`twinrun bench`'s audit, which passed.

| Run | Commit | What happened |
| --- | --- | --- |
| Upgrade | 35b4fba | b559fb3 was killed under load with 1.5 million accounts. Each build opened a copy of its files. Their exports were equal but for the time, with 2,122,315 IDs, and repeated keys got their old answers. |
| Kills at large state | abd6c81 | 8 million accounts, 80,000 a second offered for 200 s. 14 SIGKILLs, two of them of all keepers, while at least 417 run files were reused. No keeper found damage or needed a snapshot. |
| Moves | 35b4fba | 4 million accounts on 4 keepers, two of them drained in turn. Seven SIGKILLs during copies and hand-overs: of the understudy, the holder, a peer, and all at once. |
| Full disk | d7d800d | One keeper's tmpfs was filled to the last byte twice, and the keeper was killed and restarted while it was full. Spares and blanks were deleted, and it carried on when there was room. |
| Overload | d7d800d | 600,000 a second offered for 12 s, and for 15 s with a keeper killed. 17 million 429s, none of which had moved a balance. |

## Changed tests

None became weaker. The edits follow new signatures or share a helper. The steward's test counts `Prepare`
where it counted `Vacate`, which is now a move's first step. The fuzzer's mutations of votes now mostly stop at the seal.

## Left

- No run cut the power under real files. The simulator cuts it under its own disk, so the reuse of run
  files and blank segments after a power cut rests on reading.
- A keeper that misjudges a log before it seals its vote, or after it has checked one, can still elect a stale leader.
  The manual states it. The other Raft counters and a recovery's answers travel unsealed.
- Random seeds reach a retry that waits for its budget once or twice in 100,000.

# Third review

A model that wrote none of it read what changed from 57fc46a to 7ddffc3: forwarding, the second storage format,
shared links, probes, admission, paced snapshots, the generator and pinning. It did not read the simulator's
`timing.rs` or the storage's `load` example. It found no wrong answer, loss, hang or leak, and changed no product code.

## Suspicions, and why each failed

| Suspicion | Answer |
| --- | --- |
| A forwarded reply comes before its leader knows of the commit, so a later read or recall misses it. | Both go through the log, behind that entry. A recall now looks in the overlay before it says "still running". |
| The entry is not yet committed. | It is synced on two replicas in its own term, which is Raft's condition. |
| A backup that starts after such a reply lacks it. | `CatchUp` waits for every entry that was delegated, and the cut must be of the same term. With that wait removed, `a_commit_that_its_leader_never_hears_of_is_answered_and_kept` fails. |
| A forwarded offer overtakes a cut's marker. | It can, as it leaves from another keeper. So can a message on a link that is being replaced. The cut is checked on its rows and taken again. 14 backups under load all passed at the first cut. |
| One client gets another's replies. | Its name is 64 random bits that only keepers see. A client refuses a conclusion of any other ID. |
| The bundler and the merger take the same runs. | Only the bundler can make a growing bundle settled, and it is one thread. |
| A locator misses an ID. | Joining only shortens prefixes, and a lookup compares the whole key. A damaged locator fails its frame's checksum, and the replica is rebuilt. |
| A shared link ends, and nobody dials again. | A link's end closes its sender before the lane is told, and only a superseded link ends unannounced. |
| The generator flatters the cluster. | Latency still runs from the intended time, naps included. A cheap refusal is the one that `submit` would have given, and counts as an error. What does help the figures is stated in the manual: connections opened beforehand, and niceness. |

## Runs beside the chaos test

| Run | Commit | What happened |
| --- | --- | --- |
| Upgrade | 55495fd | 57fc46a was killed under 40,000 a second, with 246 run files. Each build opened a copy, with no error and no snapshot. Their exports were equal but for the first line's time and size, with a million accounts and a count of 3,922,681 IDs. The new build then passed an audit under load. |
| Power cuts under the storage | 55495fd, 81a1b87 | 100 cuts on ext4 with the production sizes, and 100 with segments of 32 KiB and the unit tests' bundles, so that files are reused often. Nothing was lost. Without the log's sync, or the runs', the test fails within a second. |
| Power cuts under a cluster | 55495fd | All three keepers lost their unsynced writes together, three times in 72 s, at 30,000 a second with forwarding. The audit passed, with 10,967 requests resolved by ID, and no keeper found damage. |
| Full disk | 08ba523 | The storage's own test on a tmpfs of 8 MiB passed. No cluster was run on a full disk. |

Six more chaos runs of 70 to 75 s, on 55495fd and f8b6710, had no violation. Two had five keepers, with forwarding.

## Changed tests

| Test | Judgement |
| --- | --- |
| `an_understudy_fills_its_seat_without_another_copy` | As strict. It missed a move that began and ended within one deposit. It now counts snapshots from a deposit earlier, and fails when the understudy throws its copy away. |
| `a_follower_that_stops_is_not_waited_for_twice` | Sound. It fails when the leader keeps the stopped follower. |
| `a_burst_is_let_in_an_overload_is_cut_and_the_limit_comes_back` | The same assertions, but narrower: its leader first finishes something quickly. The case that it dropped is under "Left". |
| `keys_with_one_hash_stay_apart` | Weaker, as dropping overwritten rows moved to the merge, where no test had two keys with one hash. `each_of_several_keys_with_one_hash_is_visited_once_with_its_newest_value` now does, with real collisions. |
| `holds_its_keys_and_few_others` | Removed with the code that made filters. The locator's two tests are as strict, but allow 1,200 mistakes in a million for a whole bundle, where it allowed 400 for each run. Old filters are read by the fixtures. |
| `merges_keep_the_runs_few`, and the throttle's and the permissions' tests | Stricter. |
| The planted bugs | `forward-sync` was added and then removed, as seeds miss it. Its script does fail with it. `forward-receipt` was rewritten, and plants the same bug. |

## Left

- A leader that takes office in an overload, and never finishes anything quickly, takes its queue for the network. Then
  only the ceiling on open invocations bounds the wait. That is by reading, and it costs time alone.
- The power-cut test drops every unsynced write. A real disk may keep some of them, and ext4 saves names sooner than it
  has to, so a missing sync of a folder would pass.
- None of these runs reached the production size of a full bundle, 256 runs, and then crashed.
- Under `bench`, the generator checks no `Content-Digest` on answers, and did not before. `chaos` checks it.
