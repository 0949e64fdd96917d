# A cancellation of a misspelt type was confirmed while no worker answered

A model that tested the check of misspelt types found it. With the workers down, `cancel acount/alice KEY` said `cancelled: true`, although the key had committed on `account/alice`.

**Cause.** Only workers know the types, and a type passed if none answered within a second.

**Fix.** A cancellation is confirmed only if its type is known to exist: a worker has listed it, or the entity has a state. Otherwise it waits for a worker as long as its caller does, and gets 503. The key is cancelled on the named entity either way.

**Cost.** While no worker is up and a keeper has yet to learn the build's types, a cancellation on an entity with no state is not confirmed. Storing the types in the directory would avoid that, and would put a list of any length into every view.

**Test.** `with_no_worker_up_a_cancellation_is_confirmed_only_if_its_type_is_known_to_exist`.
