# A burst of lists through the Rust client's port deposed leaders

**Found by** an independent tester (a model), with a `read` token and no fault.

**How it showed.** With 9,000 effects open, one client asked 500 times at once for the unknown ones. Each page was empty. That caused two or three elections, and payments waited for 5 s. Over HTTP the same lists caused none.

**Cause.** The leader walked up to 2,000 rows for each list before it asked whether there was room, and then charged only the size of the answer. So any number went into one pass, which every replica then walked again.

**Fix.** The leader looks for room first, and counts the lists that wait for a loan too. A list is charged for the rows that it looks at.

**Cost.** A shard works on at most 16 MiB of such rows at a time. Further lists and reads are told to ask again, which the clients do.

**Test.** `empty_lists_are_put_off_by_the_rows_that_they_look_at`, in the simulator.

## The fix got other callers refused

An independent tester (a model) had four callers list 2,000 large effects, and 16 of another caller's 99 repeats got 503. Lists now share 12 MiB with other large questions, and [the rest is kept for small ones](../security/recalls-of-many-sends-stop-a-shard.md#the-fix-got-other-callers-refused).
