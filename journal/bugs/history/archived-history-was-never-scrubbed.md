# Nothing read archived history back

**Found by** a model, by reading.

**How it showed.** A replacement names history in its predecessor's folder. If that was damaged or deleted, nobody heard of it until a read or a backup failed. So it was with a cluster's own archived history.

**Cause.** The archive's scrub reads only the last base and the log since, and those only name the history.

**Fix.** The keeper that leads the directory reads every span that a shard names, and logs an error for those that it cannot read.

**Not chosen.** A new base would not bring the history back, so effects do not wait as they do after a gap.

**Cost.** All archived history is read once a day, and more often just after a start. A pass begins again if the archive or a shard is down. No metric shows a find.

**Test.** `scrubbed_history::a_replacement_finds_damage_in_its_predecessors_history`, in the `backup` tests.
