# Calls that hung were not shown as open

**Found by** the dashboard's test `requests that hang are noticed before any has failed`. It was in no release.

**How it showed.** While the bank held an inline payout, the dashboard never said that nothing finishes.

**Cause.** A call that has waited for 0.5 s leaves the shard's common room, and a shard's status took its count of open calls from that room.

**Fix.** The status also counts the calls that wait. Admission still does not.

**Test.** That test, which failed before the fix.
