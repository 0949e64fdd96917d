# A file pays twice, or pays a formula's error, after a spreadsheet has saved it

**Found by** an independent tester (a model).

**How it showed.** `invoke --file` ran a row with the key `="100234"`, `'100235` or `1234e5`. Gnumeric saved those as plain numbers, and the row paid again.
Payees such as `#NV`, `Err:502`, `1.23457e+17` and ` "bob"` were paid as accounts, with exit 0.

**Cause.** The checks listed the bad forms, and only in English.

**Fix.** A key or an entity must now be a short whole number, or begin like text and have a word that cannot be a part of a value. No text may begin with a quote or `=`,
and what follows a `#` must begin or end with a digit or a small letter. A second header with other columns, as in joined files, refuses the file. All of it is in `invoke/spreadsheet.rs`.

**What has no rule.** `pay-1` is the most ordinary key, and `mai-1` is a date in German. Only a list of months tells them apart, so one remains. Refusing every such key would have broken most sound files.

**Checked** against Gnumeric 1.12.55 in English: of 64,506 made-up keys the rule accepts 46,723, and Gnumeric saved all of those unchanged. Excel and LibreOffice were not run.

**Tests.** `a_bad_row_refuses_the_file_and_names_its_line` and `only_what_cannot_be_read_as_a_value_is_kept`.

**Cost.** A few sound cells are refused: a key such as `out-1` needs `key:text`, and a name such as `'t Hooft` needs JSON.
