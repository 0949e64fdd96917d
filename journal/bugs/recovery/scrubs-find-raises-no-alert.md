# Damage to archived history raised no alert

**Found by** the developer of the scrub.

**How it showed.** The scrub found an object damaged or missing, and only one keeper's log said so.

**Cause.** The scrub had no way to the keeper's metrics.

**Fix.** The gauge `twinrun_archive_damaged_spans` has the count of the last pass, and `ArchiveDamaged` watches it.

**Cost.** Operators load `deploy/alerts.yaml` again. The alert outlasts a repair until the next pass.

**Test.** `a_replacement_finds_damage_in_its_predecessors_history`.
