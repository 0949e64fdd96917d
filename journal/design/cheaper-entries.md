# Trying to halve what an entry costs

**The problem.** Applying took 8,500 instructions a commit on each of three replicas, and storing 900 more. The aim was 4,500, with a like fall in time.
**That was missed by far.** Applying now takes 7,900 on a follower and 7,500 on a leader. Their time, with storing, fell by 5 to 10% and by 9 to 16%. No format changed.

## How it was measured

`testing/cost` wrote its six shards' logs to a file, and a small program applied them again to the real stores: 363,000 commits of `halvard`, about 100 to an entry.
It pushed a MiB through the cache before each entry, as a leader's pass does. Every build gave the same sum of rows and the same answers.

The host was loaded up to three times over, and one build took 1,300 to 3,300 ns a commit. So two builds ran **on one core in lockstep,** passing a token every six entries. Ratios then mostly repeat to 2%.
The builds were optimised, with no LTO and no recorded profile. Nothing here was measured on a running cluster.

| ns a commit, in four rounds | Before | After |
| --- | --- | --- |
| A follower | 2,448; 2,180; 1,997; 1,500 | 2,330; 2,000; 1,801; 1,377 |
| A leader | 2,875; 2,305; 2,576; 2,750 | 2,614; 1,946; 2,236; 2,390 |
| The house account's leader | 2,480; 1,942; 2,220; 2,334 | 2,166; 1,612; 1,865; 1,925 |
| A leader near overload, where sends wait as rows | 1,709; 1,824; 1,948; 1,858 | 1,477; 1,549; 1,663; 1,589 |
| A follower, with 12 commits in an entry | 1,664; 1,662; 2,294; 1,862 | 1,553; 1,555; 2,142; 1,744 |
| A follower of `atomic` | 7,337; 6,294; 4,505; 4,509 | 6,929; 5,977; 4,281; 4,306 |

The later build also has the hooks for shared data and cold states, which came meanwhile.

## Each change by itself

| Change | Time saved |
| --- | --- |
| Prefetch a state's row, and do not wait for it | 2 to 4% |
| Find a fresh send once, and build and hash its line's key once | 1 to 3%, and 370 instructions |
| Prefetch the locators' lines. Avoid the slow library paths for causes, names, keys and call IDs | 3 to 5% on a shard with 1.5 million accounts and IDs. 2,600 instructions in `atomic` |
| Hand a state from one turn of a run to the next, and index streams by shard | About nothing overall. On the house account's shard 11%, 4% and a loss of 4%, in three rounds |
| A leader keeps its entry's content, and does not unpack it. The overlay adds a change in one step | 0 to 11% of a leader's, and 730 instructions |
| Prefetch the control byte and the slot of a hash table together | 3%, and 4 to 7% on a shard with 2 million accounts |

An independent reviewer (a model) saw that a leader which does not unpack its entry no longer notices a bit that flips in the packing. Both followers would then get a sealed entry that they cannot read.
So the leader again unpacks it once, now before it leaves, and **that part of the gain is given back.** The figures on this page are from before that.

The last change works out addresses from `hashbrown`'s layout, as the library has no call for it. A wrong address only wastes a prefetch, and a test notices another layout.
Dated IDs are now prefetched before they are stored, as undated ones were. That was not timed.

## Why no format changed

A study had proposed five changes of format. The profile bounds each one by all that its part costs.

| Proposal | Instructions a commit that it could save |
| --- | --- |
| One digest for a state row | 170, for both digests. The record's seal does not cover the links |
| One row for all streams | About 100, or 430 with 12 commits in an entry |
| A history page that is appended to | About 20, or 130 with 12 commits in an entry. An entry fills six pages, and rewrites only the last |
| Answers leave the chained digest | Under 25. A replica whose answer alone was wrong would then keep the same digest as its peers |
| A batch's waiting sends as one row with a bitmap | Next to none at a steady load, and about 700 near overload |

Together they reach 4% at a steady load. Each needs a second reader for good, in backups, cuts, splits and recoveries too. **Only the last is worth another look,** for overload.
Some sixty places read a queued send's row, and a split moves those rows by entity, which a row for a batch does not have.

## The floor

Hashing takes 1,550 instructions, in about twenty short hashes that the checks need, and LZ4 takes 720. To reach 4,500, all the rest must fall from 6,200 to 2,200.
That rest is flat: no line of it has over 170. Time also follows instructions poorly, as the first 4% of them saved 2%. Most of the gain came from waiting less for memory.

## What failed

| Idea | Result |
| --- | --- |
| Copy short slices inline, in place of `memcpy` | No gain in time, and 70 more instructions |
| Prefetch the room that the store's changes grow into | Nothing, as once before |
| Read each send straight into the arena | Nothing |
| Store an entry's states after its other rows, so that their lines have arrived | Nothing |
| Parse and hash all outcomes of an item in a pass of their own | Between 4% quicker and 3% slower, with a third fewer misses of L1 |
| LZ4 with an acceleration of 4 or 8 | Packing falls from 370 to 450 ns a commit to about 300, for 5 or 9% more bytes on two links and three disks |

## What is left

A follower of `atomic` still takes 24,400 instructions a commit, down from 27,300. About 3,500 of them decode joint outcomes, steps of loans, items and rows into owned values, and could be read in place.
