# Python cannot read a commit with an integer of over 4,300 digits (open)

**Found by** a model that tested the Python client on real processes.

**How it shows.** A handler passed a caller's `RawValue` with 5,000 digits into an event and its result. `changes()` then raised `Unavailable` at that page every time, and so did `recall` of that key.

**Cause.** `json.loads` meets CPython's limit on the digits of an integer, and the client takes any exception there for a broken connection.

**Why it is open.** No cure was built. The limit guards a whole process against slow conversions, so the client should not lift it, and any other type for the number changes what callers get. It has no test.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
