# The dashboard misleads support

**Found by** an independent tester (a model), in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A payment "may still arrive" at a payee that has it | A key is its payer's, and only the payee's own keys were asked | An unused key is searched for in the entity's history |
| Nothing said whether the bank paid | Twinrun keeps no answer, and the ledger emitted none | `payout_settled` emits `"payout": "paid"` or `"refused"` |
| "The commit that heard it is above", with none there | A fixed text | It says where an answer can show |
| A refused settlement advised `--close` | The keeper's text is for the command line | The page names its button |

**Cost.** The lookup of an unused key reads up to 10,000 commits. A paid payout has an event, with the amount 0.

**Tests.** `crates/http/dashboard/test/dashboard.test.js`.
