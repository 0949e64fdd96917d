# A certificate alert counted as "unsent" on a connection that had carried answers

A model that read release 0.3 noted that any certificate alert in place of an answer made the effect be sent again. That is proof only during the handshake. Later, a server
may read a request, act on it, and then find that the certificate is revoked. It was not shown on real processes.

Once a connection has carried an answer, such an alert is a broken connection, and the effect may have been performed. An effect that meets one is now `unknown`, unless its service deduplicates.

Test: `a_certificate_alert_proves_nothing_once_the_server_has_answered` in `crates/sdk/src/service/http/connection.rs`.
