# Clusters without a salt share bank keys, and so do a cluster and its restored copy

A model found it by reading, when [the salt](../../design/effect-salt.md) was added for new clusters only. Two such clusters give the same entity and idempotency key the same effect key, and a bank that
they share pays one of the two. The designs below were worked through, and none was built, as each breaks a promise that matters as much.

That promise: after a restore, a retry gives an effect the key that the old cluster gave it, so the bank does not pay twice. A restored cluster knows only its backup.

## A cluster and its copy

Cluster C is backed up, and R is restored from that backup. Both then get the call `rent` of `account/a`.

| If | The keys must be |
| --- | --- |
| C ran it and was lost, and the client retries at R | equal |
| C lives on, and R's call is another payment | different |

R has the same backup and gets the same bytes in both cases, so it gives the same key in both. No rule inside R can serve both.

## Clusters that 0.1 or 0.2 founded

Effects that exist keep their keys, as their rows hold them. So the question is when new invocations begin to use a salt. Take a backup from before that moment, and a call that ran after the backup.
It has the old key if it ran before the moment, and the salted one otherwise. A cluster that is restored from that backup and gets the retry cannot tell which, so it pays one of the two twice.

| Design | Fails because |
| --- | --- |
| Draw a salt at the upgrade | No earlier backup has it. |
| Derive it from the cluster's identity, which backups do have | The backup still does not say which calls came before the switch. |
| Switch at the cut of the next backup | That backup is safe, and every older one is not. Those are what is left when the newest is damaged, or holds the mistake that is being undone. |
| Salt only entities that are created after the switch | The backup does not say when a later entity was created. |
| Draw a salt at the upgrade, and refuse `--replaces` for a backup that has none | The backup that the upgrade begins with is the likeliest to be needed. |
| Refuse to send an unsalted cluster's effects until it is copied | It stops the payouts of every old cluster, though few share a service. |
| Salt only the calls with dated keys, which no old release can have run | Those keys are random, so they never met. Keys such as `rent` still would. |
| Send both keys | A service takes one. |

Each would bring double payments to every old cluster that is restored, to spare those that share one deduplicating account with another old cluster.

## What would work

Only the operator knows that a restore is a copy, or that the older backups will never be used. A restore that is told to draw a new salt would serve both cases. It would have to refuse a backup with
suspended invocations, whose replays ask for their effects' IDs again, and keep the lookup of release 0.1's padded keys, which goes by the absence of a salt. It protects nobody who does not ask for it.
Until then, each such cluster needs credentials of its own at the service, where that keeps keys apart by account.

Tests, in `crates/twinrun/tests/backup/keys.rs`: `known_issue_two_clusters_that_the_first_release_founded_give_a_payout_different_bank_keys` is expected to fail.
`only_a_replacement_gives_a_payout_the_bank_key_that_another_gave_it` holds the promise.

**Ended for copies** by [`restore --copy`](../../design/restore-kinds.md). An unsalted cluster shares keys until its operator makes one such restore.

**Open** for those clusters. An independent tester (a model) found that their test had been deleted with that change. It is back, and still fails: both payouts get the same key.

## Why no rule can part their keys

Take two such clusters, A and B, and a backup of each. Both are replaced from those backups, and both replacements get the call `rent` of `account/a`. Its unsalted key is K.

1. A may have paid it under K after its cut, at a bank of its own. So A's replacement must use K or send nothing, or that bank pays twice.
2. The same holds for B's replacement.
3. Neither replacement's inputs differ if instead nobody has paid, and they share a bank. So both use K there too, or send nothing.

The test asks for two different keys in just this case, so it can pass only if replacements pay twice. To send nothing until the operator has decided is the one choice left.
A restore already does that, as it pauses every service, and the test resumes them. A like pause at an upgrade was not built: it stops every old cluster's payouts, and the keys are the same once they are resumed.
