# Python raised on models that release 0.3 sent

**Found by** a model that tested [the sorting of sets that serializers build](clients-encode-bodies-wrongly.md).

**How it showed.** A model with a serializer raised if it wrote bytes as hex, or if its own `model_dump` gave the serializer a context. Nothing was sent.

**Cause.** The dump that looks for built sets has a serializer of its own, which had neither the model's settings nor its `model_dump`.

**Fix.** It gets the settings. If it still fails, the first dump is sent as it is. The check for dropped fields goes through `model_dump` too.

**Cost.** A set that is built by a serializer which needs a context stays unsorted, so its repeat can get `KeyReused`.

**Test.** `test_the_checks_refuse_no_model_that_its_own_dump_can_write` in `clients/python/tests/test_checked_types.py`.
