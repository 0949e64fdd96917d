"""Gives a model of pydantic a JSON form that loses nothing, and is the same in every process.

Pydantic masks secrets, writes some infinities as null, and writes a set in the order of its hashes,
which differs from one process to the next. Its JSON shows none of that, and its Python form does.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain, repeat

from ._built_sets import Mirror, sorted_by_text, with_built_sets_sorted
from ._dropped_fields import check_no_field_is_dropped
from ._ordered_sets import with_fixed_sets, with_reversed_sets
from ._parts import leaves, opened

_MASK = "**********"


def json_form(value: object, dump: Callable[..., object], mirror_built: Mirror | None) -> object:
    """`dump` takes a value of this type, and the arguments of `model_dump`."""
    # The checks would find it empty, and so would a repeat of the call, which might then commit.
    if any(isinstance(leaf, Iterator) for leaf in leaves(value)):
        raise TypeError("an Iterable or an iterator can be read only once; use a list")
    value = with_fixed_sets(value)
    plain = dump(value, mode="json", by_alias=True)
    check_no_field_is_dropped(value, dump(value, mode="json", by_alias=False))
    try:
        original = dump(value, mode="python", by_alias=True)
    except TypeError:
        # A set of models has no Python form, as they become dicts, which no set can hold.
        original = value
    _check_nothing_is_lost(list(leaves(plain)), list(_dumped_leaves(original)))
    if mirror_built is not None:
        plain = with_built_sets_sorted(plain, mirror_built(value))
    mirror = stored = None
    if (twin := with_reversed_sets(value)) is not value:
        mirror = dump(twin, mode="json", by_alias=True)
        stored = dump(twin, mode="json", by_alias=True, round_trip=True)
    return _with_sorted_sets(plain, original, mirror, stored)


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


def _with_sorted_sets(plain: object, original: object, mirror: object, stored: object) -> object:
    """`mirror` is what `plain` becomes when each set gives its members in the opposite order.

    `stored` is the same without computed fields, which may build sets that were not reversed.
    """
    # A model's own serializer may give the two forms different shapes.
    match plain, opened(original):
        case list(items), set() | frozenset() as members:
            # The two forms list a set's members in different orders, so they cannot be paired.
            if any(map(_holds_set, members)):
                raise TypeError("a set within a set has no fixed order; use a sorted tuple")
            # A serializer has chosen this order, or may have made another column in it.
            if items == stored or items[::-1] == mirror:
                return items
            return sorted_by_text(items)
        case list(items), list() | tuple() | deque() as originals if len(items) == len(originals):
            return list(map(_with_sorted_sets, items, originals, _each(mirror), _each(stored)))
        case dict(fields), dict(named):
            if len(fields) == len(named):
                named = dict(zip(fields, named.values(), strict=True)) | named
            return {
                name: _with_sorted_sets(it, *(_field(of, name) for of in (named, mirror, stored)))
                for name, it in fields.items()
            }
    return plain


def _each(items: object) -> Iterator[object]:
    return chain(items if isinstance(items, list) else [], repeat(None))


def _field(fields: object, name: object) -> object:
    return fields.get(name) if isinstance(fields, dict) else None


def _holds_set(member: object) -> bool:
    member = opened(member)
    if isinstance(member, dict | tuple):
        return any(map(_holds_set, member.values() if isinstance(member, dict) else member))
    return isinstance(member, frozenset)
