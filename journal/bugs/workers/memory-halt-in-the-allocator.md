# Halting a greedy handler stopped its whole worker

**Found by** a model that tested the halt on real processes.

**How it showed.** A call allocated 100 bytes at a time. In 6 of 7 runs, 12 to 69 of about 275 paid payouts became `unknown`. With 1 MiB at a time none did.

**Cause.** The signal stops the thread wherever it is, often inside the allocator with its lock held. The thread that reports payouts then waits for that lock until the last resort restarts the worker.

**Fix.** A kernel timer signals the thread every 100 µs, and it stops only where it is outside the library that has `malloc`. After 300 signals it stops wherever it is, as a thread that only sleeps or copies
may never be found outside. The ceiling for further growth is set once all have stopped. A timer was chosen over signals from the watchdog, between which a thread would grow for as long as the watchdog waited for a core.

**Cost.** A halt takes up to 30 ms longer.

**What is left.** An allocator with locks that is linked into the program, such as jemalloc, is not recognised.

**Test.** `a_halted_thread_keeps_no_lock_of_the_allocator` in `crates/sdk/src/worker/watchdog.rs`.
