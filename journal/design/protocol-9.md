# What protocol 9 holds

**The problem.** Five replicas, cheaper entries, cold rows, shared data, indexes and the cures of the last losses each change what is sent or stored.
With a version for each, every one would need its own gate, fixtures and upgrade.

## Options

| Option | Verdict |
| --- | --- |
| Roll from 8, as release 0.6 planned | No. Proofs and elections change, so every node would need both sets of rules, and a keeper of 0.6 would bring its losses back. |
| One version for each feature | No. Each intermediate format would have to open for ever, although no user has it. |
| Declare every variant and row now, and fill them in later | No. A variant with no code behind it is a stub, and its first user would change its fields anyway. |
| **One version that stays open until release 0.7, with the room shared out beforehand** | **Chosen.** The upgrade is one full stop. The means for rolling upgrades stay, with their tests. |

## The rules

- A change to what applying does is gated by a named constant that equals `Version::RELEASE_0_7`. The logs and data of all six releases are fixtures, so an older entry cannot change unnoticed.
- Variants are appended, in the order in which they land. Nothing that only an unreleased commit wrote needs to open.
- Messages between nodes need no gate, as no node of 0.6 can connect.

## Who has what

| Work | Proofs and entries | Items | Rows |
| --- | --- | --- | --- |
| The cures of the losses | | Steps of the existing families | `#` `$` `%` `&` `(` `)` `-` `.` |
| Five replicas | A proof has as many verdicts as its quorum, and each seals that number if it is over two. So a proof of three replicas means what it did. | Changes of seats are the log's own, and no items | `*` `,` |
| Cheaper entries | Nothing. Answers [stay in the chained digest](cheaper-entries.md#why-no-format-changed). | One item for a batch of credits that combine | `5` `:` `;` |
| Cold rows | A verdict does not depend on what a replica has cached. | The quota for stored sends is a field of the policies. | Distant timers and index entries share [one new ordered table](cold-rows.md), with the first bytes `t`, `l` and `i`. Each store derives its own list of names. `?` `@` `\|` in the book |
| Shared data | An attestation covers the versions of the shared states that it read. | One family, `Item::Shared` | `m` `n` `s` `^` `_` |
| Indexes | An outcome carries its index entries, so that the copies attest them. | One family, `Item::Index`, for lookups and completeness | `[` `]` |
| TypeScript, and the standby | Nothing | Nothing | Nothing |
