# A keeper acted on an old policy after the change was confirmed

Models that tested release 0.3 showed it in three ways. With six keepers cut into halves, 46 of 57 payouts were sent again after the declaration that
the bank deduplicates was withdrawn, up to 7 times. Keepers that were down during the change, and came back while the directory was down, did the same
to 19 of 30. After a power cut just behind a confirmed pause, 17 payouts went to the paused bank.

## Cause

A leader took its policies from its keeper's view, whatever its age. The command waited 2 s for the keepers that answered, and then reported success.

## Fix

The directory answers a change with the policies that result. The command has every shard log them, and succeeds only then. A leader follows the newer of
its shard's row and its view, so a pause still acts wherever the view reaches first. All that a leader started under the old policy is earlier in the log.

- A split copies the row. A shard's answer says how many shards it knows of, so the command also reaches a child that was handed its slots meanwhile.
- The row names its timeline, so a restored shard ignores the one from its backup.
- A revision is at least the time of its change, so a directory that has lost commits does not use one twice.

## Rejected

| Option | Why not |
| --- | --- |
| A lease on the view | Payouts would stop whenever the directory is down. For a handler's pause every call would. |
| Waiting for every keeper to save the view | One dead keeper would block every pause, and an old disk would bring the old policy back. |
| Logging only the revision | A leader with an older view would have to refuse all calls, as it could not tell which handlers are paused. |
| Leaders logging their own views | A view from a rehearsal's disk, or a damaged one, would become durable. |

These were rejected on paper, and none was built.

## Cost

One log entry in each shard for each change of policy. While a shard is down, such a change takes effect elsewhere but is not confirmed.

## Tests

`testing/sim/tests/cases/policies.rs` cuts half the keepers off, makes the change, and restarts that half without the directory.
The chaos run used to keep every keeper in reach while a declaration was withdrawn, and now cuts one off.
