# `sin`, `exp` and `powf` differed between sound machines

**Found by** a model that measured JavaScript engines for handlers.

**How it showed.** With glibc's FMA code turned off, as on an older processor, each of the three differed in the last bit for about 600 of a million inputs.
Of 62 formulas over `f32` and `f64`, with 200,000 inputs each, 25 differed somewhere. In a mixed fleet the odd copy out would earn strikes.

**Cause.** Rust's standard library calls the C library, which picks its code by processor, and changes it between versions.

| Option | Why not |
| --- | --- |
| Ban the methods in the template's `clippy.toml`, and offer `libm` | It misses dependencies, and every project that exists. |
| Set `GLIBC_TUNABLES` for workers | It needs a step or a second `exec`, and leaves the differences between versions. |
| Link the C library statically | It still picks by processor. |
| **Export the `libm` crate's functions from the SDK under their C names** | Chosen. A program's own symbols come first, so no project needs a change. |

The optimiser calls functions that the source never names: `sincos` for a sine beside a cosine, and `exp2` and `exp10` for such powers. They are replaced too.
`sincos` calls `sin` and `cos`, so that a result does not depend on what the optimiser has merged.

**Cost.** Results differ from glibc's in the last bit for some inputs. They set no `errno`, which Rust never reads. Their speed was not measured.

**Tests.** `crates/sdk/tests/math.rs`. One test poses as an older processor, and the other fails on any machine if a result is the C library's.
