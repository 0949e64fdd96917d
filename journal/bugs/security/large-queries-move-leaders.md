# A flood of queries with large results moves leaders

**Open. Found by** an independent tester (a model), with a limited `read` token.

**How it shows.** One batch of 2,000 queries with results of 200 KB caused up to 16 elections, and other payments waited for up to 10 s. A debug build on four cores still had 13 after the other floods were fixed.

**Cause.** It is not proven. A query's result seems to pass through the log uncharged. Both runs had few cores, so slowness is not ruled out.

**Test.** None. It showed only under real load.
