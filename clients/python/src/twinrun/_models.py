"""Gives a model of pydantic a JSON form that loses nothing, and is the same in every process.

Pydantic masks secrets, writes some infinities as null, and writes a set in the order of its hashes,
which differs from one process to the next. Its JSON shows none of that, and its Python form does.
"""

import dataclasses
import math
from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain, repeat
from typing import Any

from ._built_sets import Mirror, sorted_by_text, with_built_sets_sorted
from ._reversed_sets import with_reversed_sets

_MASK = "**********"


def json_form(value: object, dump: Callable[..., object], mirror_built: Mirror | None) -> object:
    """`dump` takes a value of this type, and the arguments of `model_dump`."""
    plain = dump(value, mode="json", by_alias=True)
    try:
        original = dump(value, mode="python", by_alias=True)
    except TypeError:
        # A set of models has no Python form, as they become dicts, which no set can hold.
        original = value
    _check_nothing_is_lost(list(_leaves(plain)), list(_leaves(original)))
    if mirror_built is not None:
        plain = with_built_sets_sorted(plain, mirror_built(value))
    mirror = None
    if (twin := with_reversed_sets(value)) is not value:
        # `round_trip` leaves out computed fields, whose sets the twin has not reversed.
        mirror = dump(twin, mode="json", by_alias=True, round_trip=True)
    return _with_sorted_sets(plain, original, mirror)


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


def _leaves(value: object) -> Iterator[object]:
    value = _opened(value)
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, list | tuple | deque | set | frozenset):
        for item in value:
            yield from _leaves(item)
    else:
        yield value


def _with_sorted_sets(plain: object, original: object, mirror: object) -> object:
    """`mirror` is what `plain` becomes when each set gives its members in the opposite order."""
    # A model's own serializer may give the two forms different shapes.
    match plain, _opened(original):
        case list(items), set() | frozenset() as members:
            # The two forms list a set's members in different orders, so they cannot be paired.
            if any(map(_holds_set, members)):
                raise TypeError("a set within a set has no fixed order; use a sorted tuple")
            # A serializer has chosen this order, and the handler may depend on it.
            if items == mirror:
                return items
            return sorted_by_text(items)
        case list(items), list() | tuple() | deque() as originals if len(items) == len(originals):
            mirrors = chain(mirror if isinstance(mirror, list) else [], repeat(None))
            return list(map(_with_sorted_sets, items, originals, mirrors))
        case dict(fields), dict(named):
            if len(fields) == len(named):
                named = dict(zip(fields, named.values(), strict=True)) | named
            mirrored = mirror if isinstance(mirror, dict) else {}
            return {
                name: _with_sorted_sets(it, named.get(name), mirrored.get(name))
                for name, it in fields.items()
            }
    return plain


def _holds_set(member: object) -> bool:
    member = _opened(member)
    if isinstance(member, dict | tuple):
        return any(map(_holds_set, member.values() if isinstance(member, dict) else member))
    return isinstance(member, frozenset)


def _opened(value: Any) -> object:
    """The fields of a model or a dataclass, by the names that they have in JSON."""
    if getattr(value, "__pydantic_root_model__", False):
        return _opened(value.root)
    if fields := getattr(type(value), "model_fields", None):
        aliases = {name: field.serialization_alias for name, field in fields.items()}
        return {aliases.get(name) or name: it for name, it in value}
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    return value
