# A call to a deleted entity sends its input to a service

**Found by** an independent tester (a model), on real processes.

**How it showed.** A call or a query got 410, and the risk service had its input all the same.

**Cause.** A leader that has learnt that a handler has a prelude starts that first, and a prelude sees no state. Only a crew checked for the deletion.

**Fix.** An expected prelude starts at the dispatch, which reads the entity's record. For a deleted entity, the request goes to a crew, which asks for a prelude only if it still runs, as a timer does. Sends follow the same rule.

**Cost.** One more read of memory for each prelude. One that began before the deletion committed still ends.

**Tests.** `a_call_to_a_deleted_entity_makes_no_lookup` and `a_query_of_a_deleted_entity_makes_no_lookup` in the simulator.
