# A token that was commented out with `//` went on working

A model that tested the withdrawal of tokens by a faulty `twinrun.toml` gave the lead. The same held for a token whose `[[tokens]]` line was deleted.

**Cause.** Either edit makes the file invalid. A token then survived if its hash and its scope stood anywhere between two brackets, outside `#` comments.

**Fix.** A token survives only as a whole entry: its header, and lines that begin with `scope` and `sha256`. Other languages' comments count as comments.

**Cost.** A typo inside a token's own entry ends that token until it is mended.

**Test.** `only_a_whole_entry_outside_comments_keeps_its_token`.
