# An open quote dropped the later rows of a settlement file

**Found by** a model that tested release 0.3.

**How it showed.** The first payee of four rows was `"The Old Mill Bakery and Te`. One row was settled, three were never mentioned, and the command exited with 0.

**Cause.** The CSV reader lets the end of the text close a quote. Swallowed rows were looked for only in `note`, and only after a line feed.

**Fix.** A file is refused if it ends inside quotes, or if any cell has an effect's key after a line break of either kind. Refusing every line break in a cell was rejected, as spreadsheets save addresses so.

**Test.** `an_open_quote_in_any_column_refuses_the_file` in `crates/twinrun/src/remote/settlements.rs`.
