# One check for all the workers that restart together

## The problem

Each worker that restarted with a new build counted and sampled the stored data for itself, which is two scans of every entity on the leaders' threads. With 600 workers, 12 keepers and
a million accounts, nothing ran for 50 s. Then the workers gave up on the keepers that they had swamped, and joined unchecked.

## Options

| Option | Against |
| --- | --- |
| Skip the check once any worker has joined with the build | That worker may have been forced, or be new and so unchecked. Workers that start at once would all still check |
| Leaders cache their pages | Each worker still fetches every page, and the cache needs a lifetime and a bound |
| Log a passed check in the directory | A new stored format. The verdict goes stale, and someone must still be chosen to check |
| **Workers that overlap share one check, through a keeper's memory** | Workers that restart one after another still check one after another |

Only the last was built. A shared verdict is as fresh as a worker's own, as both end just before the join. Workers that reach different keepers run one check at each.
An incomplete check excuses nobody: a worker joins unchecked only if a shard then fails to answer its own cheap question too.

## Measurements

96 workers, 3 keepers and a million accounts shared five cores, on a dev build, with no calls. Each case ran once, and those before the change beside a compiler at low priority.

| Restarted on a new build | Checks | Warned that they could not check | Until all had joined | Keepers' processor time |
| --- | --- | --- | --- | --- |
| The workers, before | one each | 38 | 41 s | 69 s |
| The workers | 1 | 0 | 2.5 s | 3.0 s |
| Every process, before | one each | 43 | 50 had after 60 s | 99 s |
| Every process | 1 | 0 | 4.2 s | 10 s |
| The workers, and the one that checks is killed | 2 | 0 | 2.5 s | 3.0 s |
| The workers, and the one that checks is paused | 2 | 0 | 11 s | 5.5 s |
| The workers, and the keeper at which they meet is paused | 4 | 0 | 14 s | 8.5 s |
