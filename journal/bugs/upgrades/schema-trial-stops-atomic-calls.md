# A trial of a later schema stopped atomic calls across its edge

**Found by** two independent testers (models), on real processes.

**How it showed.** A build of schema 2 was tried on 5%. Every call between an entity that it had written and one outside its share got 503, and the rollback was refused.

**Cause.** Every such call went to the active build, whatever the schemas of its states.

**Fix.** A crew that is too old for a state says so with an ending of its own, and the leader then gives the invocation to the trial. That also holds for the later invocations of an entity that such a call has migrated. So a corrected build can now be tried in the first one's place, although its share is another.

**Cost.** Atomic calls spread the later schema beyond the share. Each invocation there takes one more round trip, and makes its lookups twice. A trial that has migrated an entity still cannot be rolled back without `--force`.

**Alternatives.** Refusing such a trial was not built, as nothing shows beforehand whether a build makes calls. The view does not hold the builds' schemas, so the leader cannot choose at once.

**Test.** The tests of `an_entity_on_trial_with_a_later_schema` and `a_busy_entity_on_trial_with_a_later_schema_serves_its_outside_callers` in `testing/sim/src/staged/builds.rs`, and `a_corrected_build_can_be_tried_in_place_of_one_that_has_migrated_entities` in `crates/twinrun/tests/handlers/deployments.rs`.
