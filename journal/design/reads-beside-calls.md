# Reads of several entities beside atomic calls

A test on real processes used one handler that interprets a script of calls, postings, sends, timers, effects and declines. Thirty clients recorded every answer, and a checker
held that record to the change feed. It found no half payment and no payment that ran twice, outside a forced recovery. It found three faults in reads of several entities.

## A wrong total

With no fault at all, 6 of 151 trial balances lacked a fee. The fee account was also called, which the simulator's never is. So it hosted payments, and a read shared their loans.
It saw a payer's debit in the borrowed state, while the posting was made only once that part had reached the payer's shard.

Reads now share loans only with each other. None of the next 476 reads was wrong.

| Option | Result |
| --- | --- |
| Have a read borrow again when its loan has been written | Not built. Under load, some loan of a large read is always written. |
| Give a loan to reads or to invocations by whoever asks first | Two of the first 120 simulator seeds never ended. An old invocation waited behind a young read's request, which went out with the young priority, so wound-wait no longer broke every cycle. |
| Share the request, and let the oldest decide when the loan comes | Chosen. |

A posting from the first entity to itself was still missed while it was on its way, until reads [borrowed all their entities](reads-in-any-order.md).

## A read that stopped every account

While the fee account waited for a bank, a read waited for its postings with all its loans. It gave each up after 2 s and took it again at once, long after its caller had gone.
Calls to an account that the read only named took 2 to 4 s each.

A read now first waits, with no loan, for the postings that it finds. It does not wait for an empty queue, which a busy fee account never has. The same calls then took 10 ms at most.

A posting can also stand behind a send that makes calls, and so wants the read's loans. Among eight accounts that stopped all payments for over 2 s. Such a read now gives way at once.
A shorter patience would have failed every read of a fee account whose postings are merely slow.

## A read past the limit

A read of 120 states of 1 MB moved them all through the logs before its 413. That took 5.8 s and over 300 MB on each keeper, and other calls waited up to 1.5 s.
Borrowing in rounds would slow every sound read. So each lender adds up what one read asks of it, and refuses above the limit. The 413 then took 10 ms.
