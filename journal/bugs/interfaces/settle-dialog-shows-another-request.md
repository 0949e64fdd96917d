# The dashboard's Settle dialog showed another effect's request

**Found by** an independent tester (a model), in a browser.

**How it showed.** After a restore, a caller's repeat issued a payout of 1,000 under the key of a listed payout of 100. The open page still showed 100, which the bank had paid. So the operator booked 1,000 as paid.

**Cause.** The page kept each request by its key, and a key can pass to another request.

**Fix.** The dialog fetches its effect when it opens. The table keeps a request by its key and its time of issue.

**Cost.** One request for each dialog.

**Test.** `a key that has passed to another request is shown with that request`, in the dashboard's tests.
