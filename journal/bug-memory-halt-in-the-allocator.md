# Halting a greedy handler can stop its whole worker (open)

**Found by** a model that tested the halt on real processes.

**How it showed.** A call allocated 100 bytes at a time. In 6 of 7 runs, 12 to 69 of about 275 paid payouts became `unknown`. With 1 MiB at a time none did.

**Likely cause.** The signal stops the thread wherever it is, often inside the allocator with its lock held. The thread that reports payouts then waits for that lock until the last resort restarts the worker.

No fix was tried. The signal's handler could return, and be sent again, whenever it finds the thread inside the C library.
