# `twinrun cancel` hid the inline effects of a call that it came too late for

**Found by** a model that tested the command line.

**How it showed.** A call paid inline and then diverged. `cancel` printed that nothing was written, and no word of the payout. With `--json` it listed the effect.

**Cause.** It printed only the problem's text. [The fix of `invoke`](command-hides-a-declines-effects.md) had left it out.

**Fix.** It adds the same warnings.

**Test.** `a_cancellation_that_is_too_late_names_the_inline_effects` in `crates/twinrun/src/remote/cancel.rs`.
