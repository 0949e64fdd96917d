# A certificate alert counted as "unsent" after the request was written

**Found by** a model that read release 0.3, and again by an independent tester (a model), who showed it on real processes.

**How it showed.** A mock bank with mutual TLS paid a payout of 60, and then ended the session with `certificate_revoked`. The payout was sent again and paid twice. If the certificate
stayed revoked, `cancel` succeeded, so the bank had paid what was never debited.

**Cause.** Such an alert in place of an answer was taken as proof that the handshake had failed. The first fix only exempted connections that had carried an answer. At low rates nearly every effect is the first on its connection.

**Fix.** The rule is deleted. A request is unsent only if no connection was made, its claim expired first, or hyper gave it back unencoded. The other places that say "unsent" were read, and all come before the first write.

**Also considered.** Keeping the rule for TLS 1.3 while no session ticket has come. A server that sends no tickets can still act first and alert later, and the two cases look alike.

**Cost.** Under TLS 1.3 a worker waits for the server's verdict for 100 ms and twice the handshake's time. If a server takes longer to reject the certificate, its effects are now `unknown`, unless it deduplicates.

**Test.** `a_certificate_alert_proves_nothing_once_the_request_is_written` in `crates/sdk/src/service/http/connection.rs`.
