# A deadlock on a thread is not withheld

## What happens

A send's handler locks a static mutex twice inside `cx.thread`. Sound handlers take the same mutex on their own threads. On three workers, with three callers,
that cost 30 restarts in 212 s. No sound call failed, but only 35 committed.

A handler's thread counts as hung after 5 s, and a closure of `cx.thread` after 60 s. So each worker restarts for a sound call, and never names the send,
which starts again on the next process. If the sound handlers take the mutex in `cx.thread` too, the send is withheld.

## What is mended

The send was always in a run, so `twinrun sends bounce --wait 120` gave up with "this send is running". An order that is sure to end a send now takes it out of its run,
as a cancellation does with a call. In a race of such orders against 400 sends with lookups and inline effects, 98 bounced and 302 committed. None did both, and none that had paid bounced.

## What is left

Nothing withholds the request by itself, and its victims are withheld instead. In one run, a sound call still got 503 for 75 s after the send had bounced.
A worker could name its oldest work in place of the handler that hung, but a sound long closure would then hide a real hang.
