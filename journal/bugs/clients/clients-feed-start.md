# The clients' feed lost its start, and did not end

A model that tested release 0.3 followed the feed from `now`, and paused the keeper during the first poll. Both clients silently skipped a commit. It also saw that a feed
with no news gave no cursor to save, and that one without `follow` went on for as long as commits came.

The first request was a long poll with no cursor, so its resend took a later `now`. The iterators yielded only pages with commits, and ended only on an empty page.

A request without a cursor now never waits. A start from `since` yields its first page even if it is empty. Without `follow`, the iterator ends at the first page whose
`more` is false. Yielding every empty page was rejected, as a follower would write its cursor every 3 s for nothing. It costs a follower one more request at its start, and a
program that starts from `since` must allow for a page with no commits.

Tests, in both clients: "a feed that starts now has a cursor before it waits" and "a feed that is not followed ends although commits keep coming".
