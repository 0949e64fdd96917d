# A forgotten split's claim tokens were used again

**Found by** the simulator, in about one seed in 2,500.

**How it showed.** A recovery forgot a split. The next split made a shard with the same number, which reached the same term. Its leader numbered its claims from 0, so they had tokens that the workers had used up.
The workers said that they had no record of them, and payouts that were never sent became `unknown`.

**Fix.** Each leader begins its numbers at a random one. Workers already keep used tokens as ranges, so they need no more room. Starting a child's terms above those of its forgotten namesake would have needed a count that the lost commits may have held.

**Test.** `a_child_with_the_number_of_a_forgotten_one_sends_its_payouts`.
