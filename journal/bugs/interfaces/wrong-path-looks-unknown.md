# A write to a URL with a wrong path said that its outcome was unknown

**Found by** a model that compared the clients' tests with those of release 0.3. "A URL that leads to no keeper" had come to test reads only.

**How it showed.** With `http://keeper:7480/v1` as its URL, `invoke` raised `Unavailable`. Release 0.3 raised `Misconfigured`.

**Cause.** A 404 that is not bound to the request may be a proxy's error page after a write that ran, so the clients had stopped believing any. But a keeper does bind this 404, to the longer path that it got.

**Fix.** Both clients also compute the digests for that path. If they fit, the 404 is a keeper's answer to this very attempt, and nothing ran. A stranger's 404 still leaves a write unknown. Only failed attempts pay for the hashes.

**Tests.** `test_a_url_that_leads_to_no_keeper_is_named` and its TypeScript twin again require `Misconfigured` of a write, for a wrong path and a wrong scheme. For a stranger they require that its URL is named, and that nothing is sent again.

The same comparison found that `test_cancelled_calls_leave_the_client_whole` allowed tasks 30 s to end, where 0.3 allowed 0.1 s. It now has 0.3's bound when losing attempts are given no time to finish, and otherwise that time and 0.1 s.
