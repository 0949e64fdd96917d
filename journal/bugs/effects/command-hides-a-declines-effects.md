# The command line hid the inline effects of a decline

**Found by** a model that tested the command line.

**How it showed.** If a handler paid inline and then declined, `invoke` and `get --key` printed only the decline. With `--json` they listed the effect.

**Cause.** The warning was printed only for a failure or a divergence.

**Fix.** A decline prints it too.

**Test.** `a_decline_warns_of_its_inline_effects` in `crates/twinrun/src/remote/invoke.rs`.
