# A concurrent or late command undid a confirmed pause

Models that tested release 0.3 showed it in three ways. A pause and a limit, posted at once, lost 10 to 15 confirmed pauses in 20 rounds. A copy of `resume` that a proxy
had held undid a later `pause`. So did a `resume` that its caller had given up at a frozen keeper. Payouts went out each time.

## Cause

The client read a service's policy, edited it and wrote all of it. The directory applied any change whenever it came. The simulator hid this: its
audit resumed whatever it found paused, and it flipped no bits in operators' commands, which had no seal.

## Fix

- An edit carries only the settings that it changes.
- Every operator's change is a sealed `Order` with the revision at which it was issued. The directory keeps the revision of each subject, and refuses an
  order that is older, unless it changes nothing. An order that changes nothing still raises its subject's revision, so a second `pause` overtakes a `resume` that is on its way.
- A service's first policy takes the revision of the pause of `*` along with that pause. Without that, a model that tested the fix undid the pause with a late `resume`, after setting a limit.
- A quarantine by strikes, a new alarm and the return of a removed node raise their subjects' revisions too.
- The revision is read through the directory's log. A keeper's view may be old, and with an old revision that second `pause` would overtake nothing.
- Over HTTP the caller can give the revision. Otherwise the keeper reads it and then checks that the caller is still connected, which shows that it was read during the caller's wait.
  A stopping keeper at first took every caller for gone, and answered 400, as a model that tested the fix showed. The watch now says which side has ended.
- Every other question and command of an operator has a seal that the keeper checks.

## Requests with no revision

A request over HTTP that names no revision carries nothing that dates it. If its caller gives up and the keeper cannot see that, as behind a proxy that keeps the
connection, the keeper cannot tell it from a new request. That was first left open, because requiring the revision breaks every program that posts a change.

It is now required, since a safe default is worth that break. A pause, a quarantine and the withdrawal of a declaration still need none: they are what an operator posts
in a hurry, and a late one only holds work back. A limit needs one, as the keeper cannot know whether it will be the lower one when it arrives.

The exception is gone too. A late pause undid a confirmed resumption, which is a wrong answer however mild, and the exception needed a list of precautions and a watch on the caller's socket.
An operator in a hurry uses the command line, which reads the revision itself.

## Rejected

| Option | Why not |
| --- | --- |
| One revision for the whole view | Commands on different subjects would refuse each other, and so would workers that join. |
| Reading again and retrying after a refusal | A `resume` would then undo the pause that overtook it. |
| A deadline | It needs the operator's clock, and leaves a window as long as the deadline. |

## Cost

One more round trip through the directory's log for each command. The view holds up to 64 revisions. A caller that half-closes its connection must give a revision.

## Tests

The tests of orders in `crates/shard/src/directory/tests.rs` and `crates/twinrun/tests/api/orders.rs`. The simulator now delivers a late copy of every order,
flips bits in them, and no longer corrects a pause.
