# Handlers in TypeScript

**The problem.** Most teams that would use Twinrun write TypeScript. Copies must agree, so a JavaScript engine must hide its clock, its random numbers, its collector, and whatever one invocation leaves in memory for the next.

## The engine

A study with a prototype compared four designs. Its figures are microseconds for a bare transfer, on an overloaded host.

| Design | Cost | Why not |
| --- | --- | --- |
| QuickJS, with its heap rewound | 13 | Chosen |
| QuickJS with frozen globals | 9 | A module's counter made 14 of 20 calls diverge. |
| A fresh QuickJS for each invocation | 350, or 15,000 with zod | Too slow |
| WebAssembly, with a new instance each time | 133 or more | wasmtime takes 13 processor minutes to compile. |
| Node in a process, or through bindings | 3 to 35, or 720 in a new context | A handler that calls `fetch` would pay once for each copy. |

## What we changed from the prototype

- **Rust never releases a value.** A handle borrows its session, and the rewind frees everything. We thought of handles that free themselves. Dropping one while another session has the heap must then either swap heaps or skip the release, and skipping makes reference counts, and so `WeakRef` and the memory limit, differ between copies.
- **Code that copies run unequally often gets a session of its own:** `judge`, the reading of shared data, and the check of a sample. Only a handler's own state is read in its session, which saves a rewind and a parse.
- **`cx.state()` is always answered after the promise jobs have run,** even if the turn is at hand. Otherwise a prelude and its replay could order their promises differently.
- **A page is copied at its first write,** and not when the snapshot is taken. Of about 800 pages, a deposit writes 85.
- **The time zone is fixed by defining `localtime_r`.** Setting `TZ` is unsound once a program has threads, and a user's own worker may have some.
- **The package is written out by the program.** Nothing is published, and a script and its host cannot then differ unnoticed. The package is TypeScript source, as building Twinrun must not need Node.

## What failed

- **Preparing each thread before it takes work was not enough.** A first invocation faults 85 pages, so the pool found handlers costly, and kept adding threads while the new ones were not yet asleep. After three calls, one worker had 23 threads and 133 MB. Worse, a thread that was still starting counted as at work, so the warm one could be sent to sleep. The pool now starts one thread at a time, and does not count it until it is ready.
- **`new Promise` catches QuickJS's uncatchable error.** `for (;;) new Promise(() => { for (;;); })` ran for ever. A stopped session now has a stack limit of one byte, so no function can be entered.
- **The test kit rounded integers of over 64 bits,** as it held results and events as `serde_json::Value`. The decoder refused them, so no test passed wrongly. The kit now keeps their texts too.
- **A loop of slow built-in functions is not stopped,** as with `indexOf` on a list of 100,000. QuickJS polls after 10,000 steps, whatever they cost. A limit on time would end copies at different places, and earn sound machines strikes. A limit of 1 GiB allocated stops the loops that allocate, and the hang limit has the rest.
- **Checking a value without decoding its text.** We encoded it before and after the schema, and thought the prototype's decoding needless. An independent tester (a model) committed a `bigint` of 70 bits under `z.unknown()`, which the decoder refuses, and the entity was then unreadable. One more rule in the encoder would have cured that case, but not a refinement that depends on the order of keys. A write now reads its own text as the next invocation will.
- **Letting a handler return before its reads had ended,** as Rust drops them. A promise is eager, so a forgotten `await` on a helper that first read shared data lost the helper's debit, and the credit committed. Now every pending call fails the handler. We could have run them to their end instead, but then the calls that a failed `Promise.all` leaves behind would commit. A timeout gives up only the promise that it was handed, as the engine cannot tell which calls stand behind another.
- **Some writes never reached the encoder.** The setter of `__proto__` swallowed them, so it is removed. An array's other keys and an object's symbols were not visited, and are now refused.
- **Refusing a service's whole answer for one number.** The decoder refused an integer of over 64 bits, or a float past 2^53, before the schema could drop its field. An independent tester (a model) showed that a `judge` then saw no `json`, and so no payment. Such an answer is now decoded again, with a `bigint` or NaN in that place, and has no `json` only if the schema refuses or keeps the NaN. Skipping the fields that the shape does not name would have hidden them from a strict schema.
- **Leaving a caught `Promise.all` to the rule for pending calls.** The handler failed if the first call declined. If the last did, the others' credits committed with no debit. Rust's `try_join_all` has the same trap when its error is ignored, and its guide now says so. Running every call before any is settled would have made both orders commit the credit. So `Promise.all` notes a decline that passes through it, and the handler may then only decline.
- **The runtime's limits gave no line,** as they unwind past the code that reads a stack trace. The script's side now adds the trace to the failure on the way.

## The heaps of waiting invocations

Each may keep 64 MiB, and nothing bounds their sum. Fifty leaking handlers that await thus restart their workers, as Rust ones would. `known-issues.test.ts` shows it. We found no simple rule that is sound:

| Rule | Why not |
| --- | --- |
| Fail the largest when the sum is too high | The sum depends on a worker's load, so copies would end differently. |
| Start no run meanwhile | Those that have started still grow. |
| Resume only the largest meanwhile | The player takes a handler that does not go on after its event for one that has diverged. A handler that sleeps would also hold up all others. |
| Drop a heap, and replay its tape later | This is sound, but the player would have to restart a run at its host's wish. It is the likeliest cure. |
| A lower limit at each wait | It bounds no sum. The heap also knows only its highest mark, so a handler that had once read a large value would fail. |

## Figures

The host's load was about 100 on 32 cores throughout, so trust the instructions more than the times.

| One copy, release build | Instructions, Rust | TypeScript | Ratio | Ratio of times, three runs |
| --- | --- | --- | --- | --- |
| `deposit` | 8,536 | 111,857 | 13.1 | 19.6, 17.0, 11.1 |
| `transfer` | 11,093 | 149,970 | 13.5 | 12.9, 9.4, 8.1 |
| `authorize`, in its turn | 22,356 | 296,498 | 13.3 | 14.7, 15.7, 9.6 |
| `authorize`, its prelude | | | | 24.7, 18.0, 10.4 |

So the target of 15 times holds for instructions, and not reliably for time. The rewind is 35,000 of a deposit's instructions and about 30% of its time. A prelude also pays for being saved while it waits.
Copying pages at their first write changed neither count nor time. Together with the pool's change, it took six workers from 1,767 MB to 1,061 MB under overload.

- **The benchmark.** On 8 cores, in an optimised build without LTO, `halvard` passed its audit at 5,000 calls a second. Workers spent 0.75 ms on a call against Rust's 0.30, and the p99 was 2.8 s against 73 ms. At 10,000 they were overloaded, and committed 7,000 with a clean audit. **60,000 a second within 20 ms is not shown,** and at this cost the workers alone would need about 40 cores.
- **Chaos.** `twinrun chaos --app LEDGER --workers 8 --rate 500 --seconds 90 --seed 1 --atomic` checked 313,732 answers, with 1,581 corruptions and no violation. `flip_late` never fired in it. The ledger's own suite catches that one, in both languages.
- **Divergence.** A million invocations of the `sound` handlers in `testing/typescript/src/probes.ts`, on six worker processes, all committed at their first attempt. 30,000 or so overflowed their stacks, and each of the 250,385 that counted in a module's variable counted 1.
- **The build.** QuickJS adds 15 processor seconds at `-O1` to the quick profile, beside the Rust of `crates/script` and five small crates.
- **Rewinding.** 1,500 random programs gave the same in rewound engines as in fresh ones.

## Whole workers

On a quiet host of 32 cores, 15 workers of a release build committed at most 29,000 `halvard` calls a second. They spent 730 µs on each, against Rust's 38, and 2,000 µs at 10,000 a second. The copies of a call cost about 150.

- **The engine fills a core's cache.** Of the ledger's 922 pages, a transfer writes 49 and an authorization 82. A rewind copies all that any has written, which with their originals is about 800 KB. In a worker's profile, that copying was 18 to 20%, the kernel 20%, and the interpreter's loop 9%. Page faults and `mprotect` were about 1%, and saving waiting invocations 2%.
- **Cold threads passed for costly handlers.** From 100 µs a step, the pool wakes a thread for each run, up to the number of cores, and writes each report at once. A cold engine passes that mark, and each thread that is woken is cold too. On a crowded host, workers had about 30 threads and spent 0.56 ms on a call. With `TWINRUN_THREADS=1` they spent 0.41.
- **So a worker with a script wakes a thread only for each 2 ms of queued work.** Rust's 10 ms would not do, as keepers take workers for full at 5. A worker with no script is as before.

| Six workers, without LTO, at a load of 200 | Before | After |
| --- | --- | --- |
| Workers' ms for a call, at 2,000 a second | 0.94, 0.99 | 0.96, 0.88 |
| Their MB | 1,005, 900 | 723, 769 |
| Their ms at 4,000 a second, mostly overloaded | 1.63, 0.62 | 0.67, 0.54 |

That host stalled for seconds, and the queues then called for threads under either rule. So these runs show less memory, and no clear gain in time.

A copy's own profile is flat, apart from the rewind's 20%. Two small changes were kept. Wrapping an encoded text with one parse, and not two, saved 1.0% of a deposit's instructions and 0.9% of a transfer's. With no wrapping of a request's parts, which are only checked, an authorization saved 3.2% in all.
Without LTO, the three copies now take 135,183, 182,720 and 393,809 instructions, against Rust's 12,636, 18,517 and 40,753. Their worst times in three runs were 22, 20 and 61 µs. Callgrind survives the heap's faults only with `--px-default` and `--px-file-backed` set to `allregs-at-mem-access`.

We did not build two other ideas. Finding the written pages anew takes 1.0 to 1.4 ms of faults, but only once in 16,384 rewinds, so spreading it out would gain little. Placing the written objects side by side would shrink the rewind most, but QuickJS serves them from arenas of its own.

## What is left

- `twinrun dev` does not report each handler's cost.
- The next gains are in the rewind. Most written pages differ only by reference counts that have returned to their values, but finding that out costs as much as copying.
