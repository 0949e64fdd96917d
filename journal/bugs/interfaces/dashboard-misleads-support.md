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

## A second trial

Another tester found seven more false statements.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An old Settle link advised correcting a sound account | The dialog took any settlement for a conflict, and its title from the link | It goes by the effect's present state |
| "Ready" while every Rust call failed, or every key had expired | Nothing counted those refusals, and every 410 counted as served | Leaders count undated, early and expired keys. Keepers count unknown tokens and forbidden calls. A 410 is a failure |
| Green beside a bank that answered 503 to every payout | Failed attempts were not counted, and a 503 opens no breaker | Leaders count them by service |
| A reversed settlement showed only the reversal | Closing overwrote the first | The row keeps the first, and `GET /v1/effects/KEY` gives it |
| A credit "may still arrive" at a deleted payee | The API's text about the payee's own keys was shown | The page says that the history was erased |
| An expired key was "not available" | Only the reply was asked for | Its commits are taken from the history |
| 401s were no errors, and a frozen keeper stayed green for 8 s | The figure had only leaders' counts, and only a timeout marked the page | It adds the answers that no leader's counter accounts for. A status that is late by 1.8 s fades the page, and is still awaited |

**Also considered.** The audit log has both settlements, but needs the `feed` scope, and a search. A new field in the answer about an effect would change what
old log entries prove, so the first settlement has a question of its own. A shorter timeout for the status would never show one that takes 3 s, as in an outage.

A wrong guess: the first fix left out attempts that found the service busy, to spare a bank with a rate limit. The test in the browser stayed green, as a 503 is such an answer.

**Cost.** A closed effect stores one more settlement, and reading a settled one takes a second question. An idle Rust client with a stale token shows as failing requests.
