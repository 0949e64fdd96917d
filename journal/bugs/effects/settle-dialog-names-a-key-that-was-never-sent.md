# The Settle dialog told operators to look for a key that the service never saw

**Found by** an independent tester (a model), by reading.

**How it showed.** For a rerun's effect the dialog said "Look for the key". The first run may have paid under another key, so an operator who found nothing would refund a payout that was made.

**Cause.** The dialog's text was older than reruns.

**Fix.** It says to look for the request, and when the key can mislead. That cost nothing. No test covers the wording.
