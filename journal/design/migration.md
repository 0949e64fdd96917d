# Opening the data of release 0.1

## The problem

Nearly every stored type had to change: entries, sends, effects, the view. A released data directory is a checkpoint and up to
128 MiB of log for each shard. The three replicas have checkpoints at different entries, the ends of their logs may be uncommitted,
and each entry's digest chains all before it. Changed logic cannot replay those entries, and no keeper can tell alone which of them count.

## Options

| Option | Verdict |
| --- | --- |
| Require a clean stop, so that every log is empty | The release has no such stop, and the data must open after a kill. |
| An offline command that replays each disk by itself | It would commit an uncommitted tail on one replica and not on another. It would need all three disks on one machine. |
| Keep both kinds of entry in the live state machine | Every later change would have had to preserve the old behaviour bit for bit. Five rewrites were under way in those files. |
| **Freeze the release's logic in a crate, and convert at one place in the log** | Chosen: a9cfd32. |

The frozen crate is 3,200 lines, about half of them types. Two ways to make it smaller were weighed and not built:

- *Drop the statements, and restart the digest chain at the conversion.* It saves some 60 lines. But the release logged an agreement
  on its digest in nearly every entry, so with the statements kept, every replayed entry checks the frozen copy against the
  release itself. A slip made in trimming stops a replica, where it would otherwise change money in silence.
- *Never store during the replay,* so that a head is only ever read in the old format. The overlay would then hold each
  shard's whole tail, and store it in one step.

The frozen crate has its own copy of every type. Sharing the unchanged ones would have been shorter, but with
a positional encoding a new field in a shared type makes old bytes parse wrongly, and nothing says so. For the same reason the
conversion names every field. It paid at once: the first rebase did not compile, because the view had gained two fields.

## What had to be true elsewhere

The release began each term with an empty entry, and an empty entry has no format byte. So a new leader's first entry must not be
empty, or the leader would take office on unconverted rows.

## The test

The fixture is a four-keeper cluster with every kind of row, killed under load after one keeper had been paused. The expected result
is not written by hand: it is the release's own export after it recovered a copy of the same files.

One wrong guess: that the two must agree on everything. An inline payout that waits for a paused bank was paid by the release, which
was restarted within seconds, and had timed out by the time the test ran. For that one account the test asks only that the bank, the answer and the
balance agree.

## Figures

40 million accounts, written by 0da52c1 (`bench fund`, then 30,000 transfers a second) and killed under that load. Three keepers, nine shards, 13 GB
in tmpfs because the disk was full, on a 32-core host at a load average of 25 to 60. The new build was 6de975f, without LTO. One run.

| | |
| --- | --- |
| The release serves again on a copy | 14 s |
| The new build serves | 5.9 s |
| SHA-256 of the sorted export | the same |
| Repeats of 200 transfers | the same answers |

The host was busier during the release's restart, so the first two rows do not show that the new build is faster.

The conversion holds a shard's thread for as long as its book takes, and timers are in the book. One shard with a million timers, killed after it was filled,
served again after 17 s with all of them, at a load average over 100. That includes replaying its log.

A conversion that took a claimed effect for an unclaimed one was planted by hand, and the fixture's test failed.
