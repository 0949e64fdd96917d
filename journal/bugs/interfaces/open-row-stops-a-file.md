# One open row kept other entities' later rows of a file from running

**Found by** an independent tester (a model).

**How it showed.** Ann's transfer waited for a paused handler. Bob's withdrawal, which follows his deposit, was "not sent" on every run.

**Cause.** The open row was soon the only one left in its round. No row was then answered for the length of `--wait`, which stopped the whole file.

**Fix.** Such a silence ends only its round. The next goes on with the entities whose rows have all ended.

**Cost.** A cluster that stops in the middle of a file can make the command wait twice.

**Test.** `a_row_that_stays_open_holds_up_no_other_entitys_later_rows`.
