# The warehouse took every exit 4 for an expired cursor

A model that read release 0.3 noted that `deploy/warehouse.py` starts a new load whenever `twinrun changes` exits with 4, which means only "not found". It also suspected that
the TypeScript client drops a field named `__proto__`.

We found no way to make `changes` exit with 4 for another reason, but the manual does not promise that, and a new load needs reconciling by hand. The script now asks for
`--json`, and loads again only on the code `cursor_expired`. An exit status of its own was rejected, as it would break scripts that test for 4. It costs nothing.

The field is not dropped: lossless-json 4.3.4, the oldest version that the client allows, keeps it in both directions. We changed nothing, and added a test.

Tests: `a_warehouse_loads_again_only_if_its_cursor_has_expired` in `crates/twinrun/tests/backup/warehouse.rs`, which stands in for the command, and "a field that is named
`__proto__` is sent and read like any other" in `clients/typescript/test/answers.test.ts`.
