# Denials that only a forced election has proven

## The problem

A leader was cut off, and logged a key's cancellation alone. The next leader committed that key and paid, and then both other disks were lost. `recover` went on from the old leader's log,
and the key was answered as cancelled. Its caller would pay again. The simulator showed it in seed 14001812, and a decline does the same.

The end of a surviving log cannot be dropped, as it may have been confirmed. Nothing in it shows whether it was.

## Options

| Option | Verdict |
| --- | --- |
| Doubt every denial from before the loss | No. Years of true declines would become 410. |
| Keep a row of recent denials, which each entry's proof prunes | No. It costs the main job two row changes an entry. The state machine also cannot tell a recovery that loses nothing. |
| Have the first leader after the recovery log the list | No. If it crashes first, the list is gone, and the denials are proven. |
| **Put the list in the forced election's own entry** | **Chosen.** That entry is what proves the denials, so neither exists without the other. |

Each replica keeps the denials of its unproven entries beside them in memory. The entry ends those keys as a cancellation in doubt does, so all later answers are 410 and need no new rule.

**Only if most disks are lost.** Two disks of three have all that was confirmed, and would show a later leader. That recovery is inside the fault model, and a confirmed decline must survive it.
So the roll call decides, by the disks that the best log's membership lists.

## What is left

- A key that the cut-off leader had committed stays committed, although the next leader may have denied it. Its effects are not sent.
- Copies of all disks from different moments pass for a majority, so their best log's denials stand.
- A decline that was confirmed just before the loss can become 410. That is vague, and not false.

## The judge of the coins

It used to excuse any second ending whose run began before any loss, and any ending whose time it could not read. It now asks for the very loss that can have undone the first answer.
After a restore it excuses nothing, and a decline passes only after torn copies.

The line of an undone split used to excuse every coin that ever touched the child's entities. It now covers only those that were minted between that disaster's beginning and its loss, and that move at all.

The audit of the narrower loss had taken an expired key for one with no answer unless a line listed it. It now takes it as ended without a commit, if it was sent between that loss's beginning and the recovery and has no other outcome.
The first version stopped at the loss, and seed 16001151 showed that a surviving leader goes on declining for a moment.
