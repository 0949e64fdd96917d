# `changes --follow` does not exit when its token is deleted

**Found by** a model that read the code, and confirmed on real processes.

**How it shows.** The follower warns every 10 s that "the token is not one of this cluster's; still trying", and goes on running. A new command with that token exits 6.

**Cause.** A client whose links are refused ends its calls with `Unavailable`, and gives the refusal only as the text. The follower tries again after every `Unavailable`. That does let it go on if the token comes back, as after a faulty `twinrun.toml`.

**Fixed in release 0.5.** Once most keepers have refused the token and no link is up, a call that was never sent ends as `Forbidden`, and the follower exits 6. An untrusted certificate does not count, as a follower must outlast a change of authority. `a_follower_exits_once_its_token_is_deleted` checks it on real processes.
