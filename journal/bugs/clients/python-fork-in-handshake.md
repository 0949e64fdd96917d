# A Python child that was forked during a TLS handshake never got an answer

**Found by** a model that forked a busy client on Python 3.13: 19 of 805 children stalled for good.

**Cause.** The child's connections used the parent's `SSLContext`. Python 3.13 locks a context during a handshake with the GIL released, so a fork can copy it locked.

**Fix.** A client keeps its authority's text, and makes a context for each process. It does so for the system's authorities too, where it used aiohttp's one shared context.

**Cost.** A client with an `https` URL loads its authorities when it is made, and again at a child's first call.

**Test.** `test_a_forked_process_shares_no_tls_context_with_its_parent` in `clients/python/tests/test_environment.py`.
