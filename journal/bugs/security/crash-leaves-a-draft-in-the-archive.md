# A crash left a draft in a folder archive, which never expired

**Found by** an independent tester (a model), on real processes.

**How it showed.** A keeper was killed while it wrote log entries to an archive in a folder. An entity was then deleted. Both retention times passed, and its state was still in a file `…#1`.

**Cause.** The storage library writes `NAME#NUMBER` first, and hides such files from the listings by which expiry goes. By reading, a draft also kept an expired base's folder, so each later expiry read a whole base back again.

**Fix.** Expiry also walks the folder itself, and deletes each draft whose object it would delete. That covers the drafts of earlier releases. An archive in S3 has none, as each object is one request.

**Rejected.** Deleting drafts at a keeper's start, or by their age. Other keepers write to the same folder, and a paused one may still publish its draft.

**Cost.** An expiry lists its folders twice. The drafts of small objects that never expire, such as `heartbeat`, stay. They hold no entity's data.

**Test.** `the_draft_of_a_killed_writer_expires_with_its_object`.
