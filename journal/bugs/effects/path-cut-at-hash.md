# A `#` cut a request's path short

**Found by** a model on real processes.

**How it showed.** A handler formatted the key `acme#2` into a path. The bank got `POST /pay/acme`, and the outcome was `Performed`. A lookup returned `acme`'s data.

**Cause.** The HTTP library drops a fragment in silence.

**Fix.** Such a request is not sent, like one with a space in its path. Escaping it was rejected, as the worker would then send another path than the copies agreed on.

**Cost.** A handler that ends a path with a fragment on purpose must drop it.

**Test.** `a_handler_s_text_cannot_become_protocol` in `crates/sdk/tests/http_service.rs`.
