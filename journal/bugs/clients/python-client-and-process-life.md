# Python's client failed after the main thread, and hung in a forked child

A model that tested release 0.3 started threads that paid through URLs with host names, and did not join them. Every call raised `RuntimeError`. It also let a forked child
get the process ID of a dead ancestor, and that child's call hung for ever. In 2 of 79 other children, a fork during a name lookup hung.

aiohttp looks up names on an executor, and Python shuts all executors when the main thread ends. The client kept its event loops by process ID, so the child took a loop that
had no thread. A lookup holds locks of the C library, which a fork copies.

- Names are looked up on daemon threads of the client's own, and the client closes nothing at exit.
- A process is known by its ID and by a count of forks. The count alone was rejected, as C code can fork without running Python's hooks.
- A fork waits up to 2 s for lookups under way. That is the cost. Waiting without a bound was rejected, as a silent name server would stop the program's forks. A child
  that is forked after that wait may still get `Unavailable`.
- An attempt's unexpected error is now that attempt's failure, and leaves the outcome unknown. A blocking call stops waiting 5 s after its timeout, whatever its loop does.

Test: `test_calls_work_at_any_point_of_a_process_s_life` in `clients/python/tests/test_environment.py`.
