# A gateway's page passed for an archive with no cut, so old disks served

**Found by** an independent tester (a model), on real processes.

**How it showed.** A withdrawal of all 1,000 was archived, and the disks were rolled back. At the start, the gateway before the S3 store answered every request with 200 and a maintenance page.
A read gave 1,000, and a second withdrawal was confirmed. The same page with 503 was refused.

**Cause.** The library parses such a page as an empty listing, and the check of the archive's identity asks only whether that object is there. Listings are the only answers with no seal.

**Fix.** An empty listing of cuts counts only if the storage also says that the folder's first cut is missing. A page can give a 200, but then gives no 404. This is in `Timeline::last_number`, so it serves archivers and restores too.

**Not chosen.** Reading the identity object does nothing for disks from before the archive, which know of none. It also passes if the store comes back between the listing and the read.

**Cost.** Two reads for each empty listing of cuts, which a sound archive gives only before its first cut. Other listings are not checked.

**Test.** `a_gateways_page_does_not_pass_for_an_archive_with_no_cut`, in `crates/archive/src/location.rs`.
