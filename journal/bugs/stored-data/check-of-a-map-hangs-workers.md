# The check of stored data hung workers on a map of 30 KB

A model that tested [the check](new-build-drops-data.md) stored a map with 3,000 keys such as `"1.5"`, and deployed a build that writes them as `"1.50"`. The next call stopped its
crew's workers and got a final `handler_failed`, "the handler hung every worker that ran it".

Each key is tried within the whole map. The bound counted only bytes, and 128 MiB of such short members take longer than the 5 s after which a handler counts as hung.

Each member of a container past its 64th now counts as 64 bytes more, so the build answers 503 and asks for a `migrate`. A bound on time was rejected, as the copies must agree.
The cost is that a map with several hundred keys that are spelt anew needs a migration.

Test: `the_check_of_a_long_map_gives_up_long_before_a_worker_is_taken_for_hung` in `testing/handlers/tests/lossless.rs`.
