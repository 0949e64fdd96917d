# After a forced recovery, payouts went out again with nothing listed

**Found by** independent testers (models), on real processes.

**How it showed.**

- The bank put a payout off, one keeper died, the bank paid, and the other two disks were lost. After `recover`, the bank paid again: 1,400 for one debit of 700.
- Twenty payouts were unknown at a recovery. After a split, the child looked up to half of them up, and their outcome handlers paid a second account a second time.

**Cause.** A recovery logged nothing about effects, so one whose claim was lost looked as if it had never been sent. Sends, timers, suspended calls and outcome handlers ran again and issued their effects anew, mostly under new keys.
Only lookups were ended, lazily, by comparing a count in the row with the shard's term. A child's terms begin at 1. So old effects got their lookups back there, and later ones lost theirs.

**Fix.** `crates/shard/src/reruns.rs` has the rule. A recovered shard's first entry makes its open effects unknown, and marks the cause of all its other open work as a rerun. A recovered child does the same once it has its slots again.
Sends that other shards still hold are marked as they are taken, until each shard has answered on its stream. Causes already pass through sends, bounces, timers, atomic calls and outcomes, and move in splits and backups, so the mark does too.
An effect that is issued under it is unknown from the start. The counts that 0.5 wrote are settled before a handover.

| Option | Result |
| --- | --- |
| Only make the open effects unknown | Not built. It mends the first case, but the settlement's handler then pays again. |
| Park all open work for the operator | Not built. No history shows whether it ran, and a retry would send its effects. |
| Withhold every effect for some time after a recovery | Not built. No time is long enough for a parked send, and all new payouts would be withheld too. |
| Give a repeated send its first ID | Not built. Its position is lost, and a service need not deduplicate. |
| Mark the work, for ever | Not built. A standing order would never pay again. |
| Mark the work with the lost time, from which each timer takes its delay | Chosen. |

At first the shard asked itself for an answer as it asks the others. That marked its first new sends too, and a standing order withheld one payout too many. It now answers itself at once.
It also doubted effects in a cluster with an archive, which a test of real processes caught. There no effect leaves before the archive has its claim, and none after a loss of archived commits.
So a shard doubts no open effect if its keeper archives and its recovered log shows that the archive was on. At first it marked nothing then, which [paid twice](recovery-with-an-archive-pays-twice.md).

Simulator sweeps then found two ways in which new work was marked, so that its effects were withheld. `work_that_begins_after_a_recovery_has_its_effects_sent` replays one seed of each.

- A recovered spare marked all that it adopted in a later split: 12 of 61 seeds of `--spare --lost-commits`. It now marks nothing if it was claimed after the recovery.
- A parent that went back to its fork deleted its question along with the stream to its child, and marked that child's sends for ever: seed 318 of `--lost-split`. It now asks again.

**Cost.**

- An operator settles effects that were never sent, even if the recovery lost nothing. The lost time counts from the last commit in the recovered log until 15 s after the recovery.
  If that log has no commit, a standing order that a send of that time starts stays marked until it is set anew.
- The recovery's entry reads the shard's queue, effects and due timers in one step. Each batch of sends costs one more read of a row, which was not measured.
- Protocol 8 has a new log item, two messages between shards, a row, a field of holds, and the mark.

**What is left.** [A client's repeat of a call that is lost whole](repeat-of-a-lost-call-pays-again.md).

**Tests.** `testing/sim/src/errands/recoveries.rs` and `crates/shard/src/split/tests/reruns.rs`.
