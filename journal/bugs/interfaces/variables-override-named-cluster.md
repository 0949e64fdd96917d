# A command with `--cluster DRILL` committed on production

A model that tested the system found it. The shell had production's `TWINRUN_SEEDS`, `TWINRUN_CA` and `TWINRUN_TOKEN`, and `invoke` exited 0 with no remark. The manual did not say which wins.

**Cause.** A variable counted as its option, and so replaced the settings of a cluster file that the command itself named.

**Fix.** With the option `--cluster`, the variables for the seeds and the authority are ignored. A token's variable still counts, as an operator's own token with a shared file is plain use, and a token chooses no cluster.
Refusing only when the two authorities differ was rejected, as a rehearsal on copied disks has production's.

**Cost.** A script that gives `--cluster` and relies on either variable must give `--seed` or `--ca`.

**Test.** `variables_do_not_lead_a_command_away_from_the_cluster_that_its_option_names` in `crates/twinrun/tests/api/cli.rs`.
