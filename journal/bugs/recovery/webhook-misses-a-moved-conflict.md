# A webhook missed a later effect whose key a repeat had taken

**Found by** a model, by reading.

**How it showed.** A restore lists a payout that the old cluster made after the cut. The client's retry gives its key to another request, so the conflict moves to a derived key.
The bank's webhook then reported the payout as made, and an operator could still close it as not performed.

**Cause.** `cx.settle` looked only under the key that it was given.

**Fix.** In a restored cluster it also follows the derived keys, unless the key's own effect can have been sent. That costs two lookups for each settlement there.

**Test.** `a_report_reaches_an_unbooked_payout_whose_key_a_repeat_has_given_to_another_request`.
