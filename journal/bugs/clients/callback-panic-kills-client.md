# One callback's panic broke the Rust client for all its clones

**Found by** a model that tested the clients on real processes, with no fault.

**How it showed.** A callback of `Client::submit` unwrapped an error. After a refusal, 8 of 30 later calls failed. After a deadline, none of 30 had ended 15 s past its own.

**Cause.** Callbacks run on a link's task or on the timer's. The panic ended that task, and nothing started it again.

**Fix.** `submit` catches the callback's panic, which the panic hook still reports. The client holds no lock at that moment. A panic in a callback that runs inside `submit` no longer reaches its caller.

**Test.** `calls_still_end_after_a_callback_has_panicked`.
