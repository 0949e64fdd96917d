"""Refuses a model whose JSON does not validate back to the same model.

Pydantic masks secrets, and drops what a declared type lacks, both in silence. Reading its JSON back
shows any such loss, whatever caused it.
"""

import dataclasses
import math
from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping, Set
from datetime import datetime, timezone
from decimal import Decimal
from fractions import Fraction
from numbers import Rational
from typing import Any

_ADVICE = "if its JSON is what you mean to send, pass that JSON as bytes"
_CLASS = "__class__"


class Contents:
    """A value as a tree of dicts and lists. A class's own `==` may ignore fields, and this cannot.

    It refuses the losses that reading back would not show.
    """

    def __init__(self, value: object) -> None:
        self.has_model = False
        try:
            self.tree = self._tree(value)
        except RecursionError:
            raise ValueError(f"the input contains itself; {_ADVICE}") from None

    def _tree(self, value: Any) -> object:
        if value is None or isinstance(value, str | int | float):
            return value
        if (fields := _fields(value)) is not None:
            self.has_model = True
            _check_all_are_written(type(value))
            generic = getattr(value, "__pydantic_generic_metadata__", {}).get("origin")
            return {name: self._tree(it) for name, it in fields} | {_CLASS: generic or type(value)}
        if isinstance(value, Mapping):
            return {_at_fixed_offset(key): self._tree(it) for key, it in value.items()}
        if isinstance(value, list | tuple | deque):
            return [self._tree(it) for it in value]
        if isinstance(value, Set):
            raise TypeError(
                "a set has no fixed order, so a repeat of this call would be another request; "
                "use a sorted list"
            )
        if isinstance(value, Iterator):
            raise TypeError("an Iterable or an iterator can be read only once; use a list")
        return _at_fixed_offset(value)

    def check_reads_back(self, text: str, validate_json: Callable[[str], object]) -> None:
        try:
            read = Contents(validate_json(text)).tree
        except Exception as error:
            raise ValueError(f"the input's JSON does not read back; {_ADVICE}: {error}") from error
        if read != self.tree:
            path = _first_difference(self.tree, read)
            raise ValueError(f"input{path} does not read back from its JSON; {_ADVICE}")

    def check_keys_are_in(self, by_alias: object, by_name: object) -> None:
        """A dict may name a model's fields in either way."""
        if (path := _lost_key(self.tree, by_alias)) and _lost_key(self.tree, by_name):
            raise ValueError(f"input{path} would not be sent, as the handler's type drops it")

    def check_numbers_are_in(self, plain: object) -> None:
        """Even in its strict mode, pydantic rounds a number of any class for a float field.

        Aliases can move a field anywhere, so the numbers are matched by their values.
        """
        if made := Counter(it for it in _leaves(plain) if isinstance(it, float)):
            made.subtract(it for it in _leaves(self.tree) if isinstance(it, float))
            for given in _leaves(self.tree):
                rounded = _as_float(given)
                if rounded is not None and made[rounded] > 0 and not _is_kept(given, rounded):
                    raise ValueError(f"{given} would be rounded, as the handler's type has a float")


def models_in(value: object) -> list[type]:
    """The class of each model and dataclass in a value, which shows what its unions have chosen."""
    if value is None or isinstance(value, str | int | float):
        return []
    if isinstance(value, Mapping):
        value = list(value.values())
    if isinstance(value, list | tuple | deque):
        return [model for part in value for model in models_in(part)]
    fields = _fields(value)
    return [] if fields is None else [type(value), *models_in([it for _, it in fields])]


def _at_fixed_offset(value: object) -> object:
    """In an hour that its zone repeats, a time equals none in any other zone (PEP 495)."""
    if isinstance(value, datetime) and (offset := value.utcoffset()) is not None:
        return value.replace(tzinfo=timezone(offset))
    return value


def _check_all_are_written(kind: type) -> None:
    """Pydantic leaves out a field that only `__post_init__` sets, and reading sets it again."""
    for it in dataclasses.fields(kind) if dataclasses.is_dataclass(kind) else ():
        lacks_default = it.default is it.default_factory is dataclasses.MISSING
        if not it.init and lacks_default and not it.name.startswith("_"):
            raise TypeError(f"a {kind.__name__} would be sent without {it.name}; give it a default")


def _fields(value: Any) -> list[tuple[str, object]] | None:
    kind = type(value)
    if dataclasses.is_dataclass(kind):
        return [(it.name, getattr(value, it.name, None)) for it in dataclasses.fields(kind)]
    if not hasattr(kind, "model_fields_set"):
        return None
    declared, extra = kind.model_fields, value.model_extra or {}
    # `model_copy` takes an update of any name, and leaves the field that was meant unchanged.
    if unknown := value.model_fields_set.difference(declared, extra):
        raise ValueError(f"a {kind.__name__} has no field {', '.join(sorted(unknown))}")
    names = (*declared, *kind.model_computed_fields)
    return [(name, getattr(value, name, None)) for name in names] + [*extra.items()]


def _first_difference(given: object, read: object) -> str:
    if isinstance(given, list) and isinstance(read, list):
        given, read = dict(enumerate(given)), dict(enumerate(read))
    if isinstance(given, dict) and isinstance(read, dict):
        for key, part in given.items():
            if key not in read or part != read[key]:
                return f".{key}{_first_difference(part, read.get(key))}"
    return ""


def _as_float(value: Any) -> float | None:
    if not hasattr(type(value), "__float__") and not hasattr(type(value), "__index__"):
        return None
    try:
        return float(value)
    except (OverflowError, TypeError, ValueError):
        return None


def _is_kept(number: object, rounded: float) -> bool:
    """An exact number must equal the digits that are sent. Any other must equal its float."""
    if isinstance(number, Rational | Decimal):
        return math.isfinite(rounded) and Fraction(repr(rounded)) == number
    return number == rounded


def _leaves(tree: object) -> Iterator[object]:
    if isinstance(tree, dict | list):
        for part in tree.values() if isinstance(tree, dict) else tree:
            yield from _leaves(part)
    else:
        yield tree


def _lost_key(given: object, kept: object) -> str | None:
    if isinstance(given, list) and isinstance(kept, list):
        given, kept = dict(enumerate(given)), dict(enumerate(kept))
    if not isinstance(given, dict):
        return None
    for key, part in given.items():
        # JSON writes an integer key as text.
        name = str(key) if isinstance(kept, dict) and key not in kept else key
        if not isinstance(kept, dict) or name not in kept:
            return f".{key}"
        if path := _lost_key(part, kept[name]):
            return f".{key}{path}"
    return None
