# A first page of history skipped to a deletion without saying so

**Found by** a model, by reading.

**How it showed.** An entity is deleted while its first oldest-first page is gathered. The page had versions 1 to 100 and then the deletion, 151, with no `missing_through`.

**Cause.** A page with a deletion counted as whole unless its cursor was from before the cut, and a first page has no cursor.

**Fix.** A commit on the page from before the cut shows the skip too. It costs nothing.

**Test.** `a_first_page_that_races_a_deletion_says_what_it_has_skipped`.
