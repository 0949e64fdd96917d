# Import cycles within a crate

A crate whose modules import each other has no place to start reading. In `keeper`, ten top modules formed one cycle, from `config` to `lane`.

## The rule

Modules that share a parent must have an order, and a module stands for all that is inside it. `testing/layers` parses the source and checks that.

| Option | Verdict |
| --- | --- |
| Only the top modules | It would have missed 10 of the 15 cycles in the four crates below, such as `leader::queues` with `leader::sends`. |
| Every file, parents included | It forbids a type whose methods fill several files, as those of `Lane`, `Leader` and `Admin` do. |
| Siblings at every depth | Chosen. A shared item can still be put in the parent, and a method can be called with no import, so those two are left to review. |

## What it took

Counted at `f09d7016`. A cycle is a largest set of siblings that all depend on each other.

| Crate | Cycles | Modules in them | Main cause, and cure |
| --- | --- | --- | --- |
| `keeper` | 4 | 22 | Each message was defined beside its handler, and `Peer` names them all. They are now in `peer`. |
| `client` | 3 | 16 | `Client` made an `Admin` and held its caches, and `Admin` holds a `Client`. The methods that need `Admin` are now with it or above it. |
| `handler` | 3 | 14 | An invocation held the `App`, whose generic methods need `Context`, which holds an invocation. It now holds the untyped `Registry`, behind the same one pointer. |
| `shard` | 5 | 13 | The inbox forwards sends with a split's control messages. Both are now in `sends`, and interventions, which need effects, are above it. |

Those four have none now. Eight others were counted and left: `proto` (39 modules in cycles), `net` (18), `storage` (13), `scheduler` (10),
`http` (7), and `replication`, `sdk` and `server` (4 each). Of those, `net`, `http` and `replication` have since joined the check.
`proto` has not: nearly all its modules are in one cycle, by way of `names`, `view` and `request`.

## A wrong guess

The first check followed each name to its definition, so that a re-export could not hide a cycle. It then passed a planted
`use crate::split::Step` in `sends`, because `split` only re-exports that type from `entry`. An import now counts against both modules.
