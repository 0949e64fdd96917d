# The manual contradicted itself

**Found by** independent testers (models), one who listed its promises and one who followed it as a newcomer.

**How it showed.** Two pages gave different facts: an answer's limit of headers, the shards of `twinrun dev`, whether a hang fails a request, when an unknown effect is sent again,
which changes need a revision, the causes of `cursor_expired`, the scopes, a batch's digest, and what needs no token. The output of `twinrun get` was shown wrongly,
and neither a new token's first second nor a string as the `body` of a file's row was explained.

**Cause.** A fact was written in several places, and a change reached only one.

**Fix.** Each now says what the code or the running program does. Where only a change of code would make the stronger text true, both texts stay.

**Cost.** None.

**Test.** `.ci/new-user` checks the output that the guide shows. The rest is prose, and has none.
