"""Copies the models, dataclasses and collections in a value, and shares all else.

`copy.deepcopy` would fail on a file or a lock in an excluded field.
"""

import copy
import dataclasses
from collections import deque
from typing import Any

_MUTABLE = (list, deque, dict)
_MODEL_PARTS = ("__dict__", "__pydantic_extra__", "__pydantic_private__")


def is_instance(value: object) -> bool:
    return hasattr(type(value), "model_fields") or dataclasses.is_dataclass(type(value))


def _shallow_copy(value: object) -> object:
    """A class may refuse to be copied, in a way of its own."""
    try:
        return copy.copy(value) if isinstance(value, _MUTABLE) or is_instance(value) else value
    except Exception:
        return value


class Copy:
    def __init__(self, original: object, replacements: dict[int, object] | None = None) -> None:
        """The `replacements` stand in for the parts that have these ids."""
        self.instances: list[tuple[object, object]] = []
        """Each model or dataclass, with its copy."""
        self._copies = dict(replacements or {})
        # Recursion would overflow on a long chain of models.
        self._shallow: list[Any] = []
        self.value = self._copy_of(original)
        while self._shallow:
            self._deepen(self._shallow.pop())

    def _copy_of(self, part: Any) -> object:
        if id(part) in self._copies:
            return self._copies[id(part)]
        kind = type(part)
        if kind in (tuple, set, frozenset):
            made = kind(map(self._copy_of, part))
        elif isinstance(part, tuple) and hasattr(kind, "_make"):
            made = kind._make(map(self._copy_of, part))
        elif (made := _shallow_copy(part)) is not part:
            self._shallow.append(made)
            if is_instance(part):
                self.instances.append((part, made))
        else:
            return part
        self._copies[id(part)] = made
        return made

    def _deepen(self, whole: Any) -> None:
        if isinstance(whole, _MUTABLE):
            # A subclass may forbid assignment.
            base: Any = next(it for it in _MUTABLE if isinstance(whole, it))
            for key, part in [*(whole.items() if isinstance(whole, dict) else enumerate(whole))]:
                base.__setitem__(whole, key, self._copy_of(part))
        elif dataclasses.is_dataclass(whole):
            for field in dataclasses.fields(whole):
                if hasattr(whole, field.name):
                    object.__setattr__(whole, field.name, self._copy_of(getattr(whole, field.name)))
        else:
            for name in _MODEL_PARTS:
                self._deepen(getattr(whole, name, None) or {})
