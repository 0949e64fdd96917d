# A displaced keeper was not listed again after the second process had gone

**Found by** a model, when `a_second_process_at_another_address_does_not_strand_a_keeper` failed in 1 of 13 runs on a busy host. Its logs were lost, so the cause is from reading, and is not confirmed.

**How it showed.** Two minutes after the second process was killed, the view still had its address.

**Likely cause.** A peer forgot the first process's spare link when it took one from the second. It read that link and never answered by it, so the first process never got the view that displaced it.
That process learned of it by asking, and began to join. But the join counted as done once its own view listed its address, which the old view did at once. So each attempt was cancelled before it was sent.

**Fix.** The spare link is kept. A join is done only by a view that is at least as new as the one that called for it.

**Test.** None that is deterministic: the order of the two processes' dials decides it.
