"""Gives a model of pydantic a JSON form that loses nothing.

Pydantic masks secrets, and writes some infinities as null. Its JSON shows neither, and its Python
form does.
"""

import math
from collections.abc import Callable, Iterator

from ._dropped_fields import check_no_field_is_dropped
from ._parts import leaves
from ._sets import check_no_set_is_sent, has_json_serializer, has_set
from ._watched_dump import check_dump_loses_nothing

_MASK = "**********"
_READ_ONCE = "an Iterable or an iterator can be read only once; use a list"


def json_form(value: object, dump: Callable[..., object], schema: object) -> object:
    """`dump` takes a value of this core schema, and the arguments of `model_dump`."""
    # The checks would find it empty, and so would a repeat of the call, which might then commit.
    if _has_iterator(leaves(value)):
        raise TypeError(_READ_ONCE)
    plain = dump(value, mode="json", by_alias=True)
    # One in an excluded field, such as an open file, does harm only if a serializer reads it.
    may_be_used_up = _has_iterator(leaves(value, with_excluded=True))
    if may_be_used_up and dump(value, mode="json", by_alias=True) != plain:
        raise TypeError(_READ_ONCE)
    are_keys_counted = check_dump_loses_nothing(value, schema, plain)
    check_no_field_is_dropped(value, dump(value, mode="json", by_alias=False), are_keys_counted)
    try:
        python_form = dump(value, mode="python", by_alias=True)
        # Only this form has the dicts that serializers build, which may hold both 1 and "1".
        check_no_field_is_dropped(python_form, plain, are_keys_counted=True)
        original = [*_dumped_leaves(python_form)]
        may_send_set = has_set(original)
    except TypeError:
        # A set of models has no Python form, as they become dicts, which no set can hold.
        original, may_send_set = [*leaves(value)], True
    _check_nothing_is_lost(list(leaves(plain)), original)
    if may_send_set or has_json_serializer(schema):
        check_no_set_is_sent(value, schema)
    return plain


def _has_iterator(parts: Iterator[object]) -> bool:
    return any(isinstance(it, Iterator) for it in parts)


def _check_nothing_is_lost(plain: list[object], original: list[object]) -> None:
    """It looks for what stands in for a value, as a model's own serializer may well write it."""
    for leaf in original:
        if hasattr(leaf, "get_secret_value"):
            masks = {_MASK, str(leaf)} - {"", str(leaf.get_secret_value())}
            if any(plain.count(mask) > original.count(mask) for mask in masks):
                advice = "give its value, or a serializer that reveals it"
                raise TypeError(f"a {type(leaf).__name__} would be sent as its mask; {advice}")
    is_finite = all(math.isfinite(leaf) for leaf in original if isinstance(leaf, float))
    if not is_finite and plain.count(None) > original.count(None):
        raise ValueError("an infinity or a NaN has no JSON form")


def _dumped_leaves(dumped: object) -> Iterator[object]:
    """A serializer's iterator belongs to this one dump, so it may be used up."""
    for leaf in leaves(dumped):
        yield from _dumped_leaves([*leaf]) if isinstance(leaf, Iterator) else [leaf]
