# `twinrun init` printed a worker's command that failed

**Found by** a model that tested the operator's tools on real processes.

**Cause.** A worker needs `--config` since it honours revocations, and the printed command had only `--seed`.

**Fix.** It names `twinrun.toml`, which lists the founders too.

**Test.** `the_printed_commands_name_the_configuration`.
