# Rolling upgrades

## The problem

Both ends of a link had to have one wire version, and an entry with an unknown first byte counted as damage, so a replica
that met one threw its store away.

## Decisions

**One number** covers messages, entries and what applying them does. Separate numbers would need a table of which go together.

**Messages between nodes are gated by the cluster's version, not the link's.** They are encoded and queued before a link exists, so
the sender does not know the link's version. Only clients, which are not in the view, need that one.

**Each entry carries the version.** Another design logs one "raise" item in each shard and keeps the version in a row. The stamp costs
nothing, as it took the place of the format byte, and an old build can read it without knowing anything else.

**An operator finishes the upgrade.** Raising the version as soon as the last node has restarted would end the chance to roll back at the moment it
is first needed.

**Wire, log and row types are not separate copies.** Entries and rows still embed `proto` types that also travel on links. Copies of
each would cost a conversion for every commit. What guards them is the release's fixture, and the rule in `docs/operations/upgrades.md`. A
fixture of version 4 should be written when it is released.

## Tests

The simulator and the test in CI use one program, in which `--next-version` only widens the range. That checks the negotiation, the
gate and the refusals, and not that the means are enough for a real change. So the same test was also run once with two programs:
cb873ca, and cb873ca with [this patch](version-5.patch), which adds a log item, a row and a message between keepers.

    TWINRUN_NEXT_BUILD=path/to/patched/twinrun cargo test -p twinrun --test bench upgrade

It rolled 3 keepers and 7 workers forward, back and forward again, finished, and restarted all but one once more, at 200 invocations a second, with no
client error and a clean audit.
