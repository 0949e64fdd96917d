# Backup

## The problem

Each shard's store is always an agreed state, and a scan of it is a point-in-time copy. But copies
of twelve shards made at twelve moments are not a state of the cluster. If a receiver is copied
late, it holds a credit whose debit is missing. If it is copied early, the sender may already have
dropped the send for its receipt, and the money is in neither. The test
`shards_of_different_cuts_are_refused` builds such a backup on purpose: every shard is intact and
proven, and the whole is wrong.

## The cut

| Option | Cost | Outcome |
| --- | --- | --- |
| Stop admitting requests until the sends drain | An outage, and parked sends never drain | Not built |
| Each leader scans, then holds back offers and receipts until the command releases it | Every transfer waits for the command's slowest round trip; a dead command needs a timeout, and a slow one spoils its own cut | The first plan. Not built |
| Markers between lanes, after Chandy and Lamport | One message for each pair of lanes. Nothing waits | Chosen |

Only the last was built, so there are no numbers to compare. The classic algorithm is awkward
because it must record what is on the links. Here the outbox already does, until the receipt is
logged, so the markers are all that is left: about 100 lines in `lane/cuts.rs`.

Markers assume links that keep their order and lose nothing, and leaders that stay. We make neither
true. The command proves the cut from the rows, by counting positions for each pair of shards, and
takes another if the proof fails. So the markers decide only how soon a backup succeeds.

A consistent cut can still be stale, if a deposed leader gave its part. The command asks the
shard's replicas for their terms after the cut, and wants a majority still in the head's term.

## The restore

Open effects must become unknown, which changes rows, and a store's head proves its rows.

- Rewriting the rows offline would need a new head with verdicts that no replica gave, and a second
  copy of the rules for holds and tapes. Not built.
- Loading a running cluster through its log would send every row through Raft three times over, and
  needs a state in which the cluster runs but must not serve. Not built.
- Chosen: the rows and the head go to disk unchanged, followed by log entries that the new replicas
  apply and vouch for like any others. The state machine gained one item of ten lines.

A view lists only the services that an operator has named, so "pause them all" needed an entry for
the rest, `*`. The restored view also starts a new epoch. Otherwise a keeper that was left empty
could lead a shard for a moment on the founding view, in which nothing is paused.

## What went wrong

- **Clients were stranded after a restore**, in 7 of 48 starts of a local cluster. It starts on other
  ports than the saved view has, and a lane that was late with the new view gave a client three dead
  addresses. The first guess was that the cluster was called ready too early; asking every keeper
  left 5 failures in 64, and was dropped without being landed. A client now falls back on the address
  at which it first reached a keeper: 0 in 72.
- **A dead keeper held a backup for the whole of `--wait`**, although only another cut could help.
  The test that kills keepers took 65 s, and under 20 s with a 3 s limit on asking one lane.
- **Sends in the outbox are not the money in flight.** One whose receipt is on its way is already in
  the receiver's balance, and one that was declined has used its position and is in no balance. The
  export asks the receiver's rows about both.
- **Pausing was not enough.** Writing the manual showed that an operator who found a pending effect
  in the bank's records could do nothing about it but never resume. Hence `effects withhold`.

## What is left

- Positions of sends after the cut are given out again, and an effect that a send issues takes its key
  from that position. A service that deduplicates could take a new effect for one that the old cluster
  made after the cut. Skipping positions at the restore would cure it.
- Nothing stops two keepers from being restored from different backups, or all three keepers of a
  shard from being left out.
- There are no incremental backups, and no replay of the log up to a chosen time.
