# Fields that an old build carries along

## The problem

A build uses a state only if it [reads all of it](lossless-state.md). So once a new build had stored a mere note, the [rollback](rollbacks.md) was refused, or parked the entity's payments if it was forced.
Carrying every unknown field is no cure: the old build would spend what a new `held` field holds. The new build must say which fields are harmless, and the old one, compiled first, must learn that from somewhere.

## Where the old build learns it

| Option | Why not |
| --- | --- |
| A list for each build in the directory | A copy's result would depend on something outside its dispatch, which replays, proofs and restores would all need too |
| A list in the record | A new form of every row, commit and message that holds a record, and of the code that reads them in place |
| A prefix on the name, by `#[serde(rename = "carried:note")]` | Callers see the prefix. On a nested field it would do nothing, and nobody would learn that before the rollback |
| A reserved key in the state, such as `"$carried":["note"]` | Every reader must strip it, or a type with `deny_unknown_fields` fails. A map with callers' keys could forge it |
| **`State::CARRIED`, and a space before those fields in the stored text** | Chosen |

Only the last was built. The encoder writes no white space, even for raw text, so the mark cannot be forged. Every JSON reader ignores it, so keepers, clients, backups and exports needed no change.
It travels under the record's seal. If anything ever stripped it, the old build would refuse the state, as it did before. Marked fields come first, so two bytes tell whether a state has any.
The price is that an operator can hardly see the mark.

## Only within one schema

A carried field comes with no new `SCHEMA`. The count and the fence therefore have nothing to find, and the sample passes because it reads as a handler does. None of the three changed.

Upgrade hooks must not see a carried field, or an old hook that rebuilds the state would drop it. If later schemas carried too, no hook could ever remove one. So a later schema gets the whole text, under the usual rule.

Serde lists a struct's fields and aliases, which is how a build tells the marked fields that it knows from those that it does not. It lists none beside a `flatten`, where a map might take the field in and a handler change it. Such a state is refused.

## Cost

Instructions for one copy, from `copy_cost` under callgrind on a release build:

| | Before | After, with no field named | With the account's `notes` named |
| --- | --- | --- | --- |
| `deposit` | 10,237 | 10,263 | 12,517 |
| `transfer` | 13,746 | 13,764 | 16,017 |
| `deposit, 10 KB of state` | 460,476 | 460,491 | 547,379 |

A state with no carried field has the same bytes as before, and each carried field adds one. I expected the two looks at the text to be free, but they first cost about 50 instructions, as two functions were no longer inlined.
A build that names a field takes its state apart and joins it again in each commit. That was not tuned.

## Easy to miss

- A handler that never reads the state of a new entity stores the default by a path of its own. Unmarked, that state stopped the old build.
- A deleted entity drops a state that equals the default. The old build's view can be the default while a carried field is not, so it keeps such a state.
