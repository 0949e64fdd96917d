# Two ways into a hold left keys and declarations as they were

An independent tester (a model) found both, on real processes. In each, a paid key's recall got 404, its `cancel` said true, its repeat paid again, and a withdrawn declaration of deduplication stood again.

**Turning the archive off.** That order paused the services, and did no more, as it was thought to lose no key. But it is also the way out when a lost archive keeps shards from serving after a full stop, and the disks may then be old ones.
Every hold now has the same three parts, in one place: `directory::apply`. The cost is that an ordinary `--no-archive` keeps undated keys out until the operator accepts them.
Doing so only while a shard waits would have missed disks from before an earlier such order, which pass the check at a cold start.

**An upgrade during a hold of 0.6.** That release's restore only paused the services. The upgrade now completes that hold, if no service has been resumed.
Completing it whenever one service is still paused would stop the callers of a cluster that was restored months ago. A recovery by 0.6 leaves ordinary pauses, so the changelog has a step for it.

## A leader logs its own doubts

Completing the hold in the view was not enough, as a shard doubts undated keys only once it has logged the policies, which takes an order.
A unit test of the directory passed while the tester's script still failed, first for that and because the version rises in three places.
A new leader now logs the doubt itself if its view has it, as upgraded, and admits no call until that entry is applied.

A dated key also ran again on old disks whose lost archive was turned off, since only a forced election or a restore refused the dated keys of the lost time.
A leader now does so too if it takes office after a cold start that was compared with no archive, although its shard's logged policy names one.

The other cure was to shut such a shard out until `twinrun recover`. That would force a recovery on sound disks whose archive is lost during a full stop, and make their open effects `unknown`.
The services are paused either way, and the operator withholds the effects that they have seen.
