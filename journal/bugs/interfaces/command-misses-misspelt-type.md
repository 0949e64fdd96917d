# With more than three keepers, the command line took a misspelt type for an empty entity

**Found by** a model that tested the command line on 8 keepers, with no fault.

**How it showed.** For `acount/a0`, `get --key` said that there was no such invocation, `history` printed nothing, and `cancel` exited 75 for ever.

**Cause.** A command about one entity linked only to that entity's three keepers. Refusing a type takes the directory's view, and the directory's leader was out of reach.

**Fix.** It links to the directory's keepers too. That costs up to three more connections for each such command.

**Test.** `a_command_knows_a_misspelt_type_whose_shard_is_not_on_the_directorys_keepers` in `crates/twinrun/tests/api/mistakes.rs`.
