# `changes --follow` does not exit when its token is deleted

**Found by** a model that read the code, and confirmed on real processes. It is open.

**How it shows.** The follower warns every 10 s that "the token is not one of this cluster's; still trying", and goes on running. A new command with that token exits 6.

**Cause.** A client whose links are refused ends its calls with `Unavailable`, and gives the refusal only as the text. The follower tries again after every `Unavailable`. That does let it go on if the token comes back, as after a faulty `twinrun.toml`.

**Test.** `known_issue_a_reader_whose_token_every_keeper_refuses_is_forbidden` in `crates/client/tests/calls.rs` is expected to fail.
