# Work that was set aside

## The problem

After release 0.3 (`ac1958c`) came atomic calls, queries, deletion, retention, splits by fork and speed work, mixed with some bug fixes. One process test failed
on it in CI. Tests that were aimed at 0.3's promises then found losses and wrong answers, and none of the newer code had been tested in that way.

## The decision

`8e97e64` holds all of that work, with its journal. `76daf2c` returns the tree to 0.3's. Its bug fixes come back one at a time, each with its test and its own file here.
Mending the newer tree was rejected: it adds about 22,000 lines of Rust that nobody had tried to break, to a ledger.

## A full stop, where 0.3 promised a rolling upgrade

The fixes raise the protocol to 6, the data directory to 5 and the backup to 4. A keeper of 0.3 believes any view with a higher number, deletes replicas on its word, and acts on
old policies. Beside one, none of the fixes would hold, and each would need a second path kept only for it. So 0.3's links are not spoken, and the upgrade costs one full stop.

All that 0.3 stored still opens. `release-0.3.tar.gz` was written by the unchanged release before any format changed. A view's new fields are in `View::added`, which is encoded only
if the view's own version is 6 or later. An older view so encodes to the same bytes as before, and the seals in old log entries hold.
