# A worker's alert ended when its certificate expired

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Within two minutes of the expiry no keeper reported it, so `CertificateAboutToExpire` resolved itself. Open links went on until the next reload, and calls then got 503.

**Cause.** Keepers learn a worker's expiry by dialling it. That fails once it has passed, and the failure replaced what was known.

**Fix.** A failed dial keeps the last known expiry. A keeper that starts after the expiry still knows none, and shows the worker as down.

**Test.** `a_failed_dial_keeps_the_expiry_that_was_known`.
