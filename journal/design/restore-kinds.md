# A restore says whether it replaces its cluster or copies it

A replacement must give a retry the effect key that the old cluster gave it, and a copy must not. [Both start from the same bytes](../bugs/effects/shared-effect-keys.md), so
only the operator can tell them apart. Neither default is safe, so `restore` requires `--replaces` or `--copy`.

## Where a copy's salt comes from

Each keeper is restored by its own command, and all must end with one salt. These were reasoned through, and only the last was built.

| Option | Verdict |
| --- | --- |
| `restore` draws it | Three keepers would draw three. |
| The operator passes it | A copied script repeats it. |
| Derive it from the new cluster's credentials | Two copies that are restored with the same credentials would share it. |
| The keeper that draws the timeline draws the salt too | Chosen. The others adopt its view as they always have, and compare beginnings without that salt. |

## What follows from it

- A suspended invocation replays from its start, and would compute other IDs for effects that it has issued. Keeping the old salt for it would put a salt in every step of a
  dispatch, so a copy refuses such a backup. A cluster that always has inline effects under way must pause those handlers for the backup.
- The lookup of release 0.1's padded keys went by the absence of a salt. A salted copy would have run those keys again, so the beginning and the manifest now have a flag for it.
- An unsalted cluster is not salted by the upgrade, as each older backup would then pay twice. It still shares keys with other unsalted clusters until it is copied.
