# After a lost split, a cursor expired at commits that stood, if those were in the archive

**Found by** the simulator. About every second seed of `--lost-split --cold-history` failed.

**How it showed.** A recovery undid a split. A reader of the parent's feed was stopped at the first commit of any entity that had moved, long before the gap.

**Cause.** [The fix for undone commits](feed-gives-undone-commits.md) compares the parent's last pages with the child's copies. If either has moved those to the archive, they share no commit, and all count as undone.

**Fix.** A shard records where its feed ended in each of its last 64 terms, and hands that list to its child with the slots. Two logs that both have entries of one leader are equal up to the last of those.
So the two lists show where the feeds part, with no page.

**Rejected.** Having the child keep the seals of its parent's last pages. The disk that survives may be far behind those, and the parent may have archived its own.

**Cost.** One more row for each shard, of about 1 KB at most, which is written once in a term. A child keeps one for each ancestor.
The pages are still compared, for a disk that release 0.5 wrote or that is more than 64 leaders behind. If those pages are archived too, a cursor still expires early.

**Test.** `the_feed_gives_all_that_stands_before_a_gap_although_that_has_been_archived`.
