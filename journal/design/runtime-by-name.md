# One layer of runtime calls for every language

**The problem.** Handlers in TypeScript need every rule that Rust's have: the limits, the injected faults, deletion, carried fields, the judging of answers.
Those were in `Context<S>`, tied to constants of traits, to `TypeId`s and to function pointers. A prototype repeated 200 lines of them, and still had no inline effects,
postings or carried fields. Its check of a new build against sampled data accepted anything.

**The choice.** `crates/handler/src/runtime` has the rules, and `Context` only supplies names.

| What Rust says by type | What the layer takes |
| --- | --- |
| `State`'s constants, `migrate` and upgrades | A value that implements `StateType` |
| `Effect` | A value that implements `EffectType` |
| A handler's function | A `HandlerName`, which only the registry gives out |
| An input, a state, a result, an event | Any serde value. `JsonText` is one, for text with no Rust type |
| `App::public` and its kin | `App::handler`, with a `NamedHandler` whose checks are closures |

We thought of a layer on `&[u8]` alone, with trait objects for the types. Rust's values would then be encoded before the layer could check that they read back,
so that check would stay in each language, and constants such as an empty `CARRIED` would be tested at run time. With generic methods, Rust's implementations have no size and fold away.
A copy in the `halvard` mix took 12,862 instructions before the change and 12,866 after it, and the attestations of 5,215 copies were the same.
The price is that a `JsonText` is read back and compared like any value, which shows nothing about its owner's types. A host must make that check itself.

`testing/handlers/tests/by_name.rs` has one application in both forms. They give one history, alone and when they take turns on the same data.

## What a host must still do

- Catch the unwinding of a call that fails its invocation, before that reaches C. The failure is kept in the invocation, so nothing can swallow it.
- Apply `check_containment` and `read_upgraded` in its `read` methods.
- Prepare a thread before it takes work, and share SIGSEGV with `worker/crashes.rs`. Neither is in this crate.

`cx.spawn` and `cx.thread` stay in the context, as they take Rust's futures and closures.
