# `status` gave up when every keeper was silent for a second

**Found by** the test suite on a busy host.

**How it showed.** Just after two keepers had restarted, `status` exited 75 with "no answer came within the wait", although most of its wait was left. Any command that first fetches a view could do the same.

**Cause.** The search for a keeper that answers had the patience of a question to all keepers, which is one second.

**Fix.** It has its caller's wait. The first answer still ends it, and a keeper that refuses connections still costs no time.

**Cost.** While every keeper is silent, such a command fails later. It can still fail before its wait has ended, once every dial has timed out after 3 s. A model saw that in 2 of 270 tries.

**Test.** `the_status_outwaits_a_silence_of_every_keeper` in `crates/twinrun/tests/handlers/admin.rs`.
