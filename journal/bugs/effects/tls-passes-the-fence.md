# Over TLS, the end of a request left after its effect was refunded

A model that tested on real processes found it. A worker was frozen while a slow HTTPS bank had only part of a large request. An operator settled the effect as not performed. When the worker was thawed it sent the rest,
and the bank paid. Over plain HTTP it sent nothing.

**Cause.** The check of the claim sat above TLS. rustls takes up to 64 KiB that the socket has not, and writes them at a later flush, which was not checked.

**Fix.** The check sits between TLS and the socket. Checking each flush was rejected: hyper flushes while it waits for an answer, so a late answer would be lost.

**Cost.** TLS records are written one at a time, and not in a vectored write. That is not measured.

**Test.** `what_tls_has_buffered_does_not_leave_once_the_claim_has_expired` in `crates/sdk/src/service/http/connection.rs`.
