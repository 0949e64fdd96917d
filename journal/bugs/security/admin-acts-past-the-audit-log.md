# An admin's own client acts past the audit log

**Found by** an independent tester (a model), by reading.

**How it showed.** With an `admin` token, a program could resume a service in one shard with no record, or report as a worker that an effect was never sent.

**Cause.** A command carries the directory's policies to each shard, which took them for recorded. A report needed only the `admin` scope.

**Fix.** No token may send a report. A leader takes policies that its view bears out as before. It puts others off for 300 ms, in which a sound command's view arrives, and then logs them with a `shard.policies` record.

**Not chosen.** To refuse them would keep a pause from a shard that is cut off from the directory.

**Cost.** A command that outruns the view asks again. One for a leader that is cut off takes 0.3 to 0.6 s longer, and has a second record.

**Tests.** `crates/twinrun/tests/handlers/own_clients.rs`.
