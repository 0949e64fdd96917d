# Python refused models that 0.3 sent

**Found by** a model that tested earlier fixes on real processes, with no fault.

**How it showed.** A model raised if an excluded field linked back to its parent or held an open file, or if it defined `__iter__`.

**Cause.** The checks walked excluded fields with no guard for cycles, and listed a model's fields by iterating it.

**Fix.** They read the declared fields, and leave out the excluded ones.
An excluded iterator is refused only if a second dump differs from the first.

**Cost.** One more walk of each model, which enters each part once.

**Tests.** `test_an_excluded_field_may_link_back_to_a_parent`, `test_a_model_may_have_its_own_iter` and `test_an_excluded_file_is_refused_only_if_a_serializer_uses_it_up`.

## A model that is validated again

A `Handler` refused a model with `revalidate_instances="always"` whose cached property had been read: pydantic presents that value as it does a subclass's field, which it would drop.
Such a model is now validated from a shallow copy without its cached properties. `test_a_model_that_is_revalidated_may_have_a_cached_property` shows it.

A dict's key that a validator reads and leaves in is refused like any key that the type lacks.
