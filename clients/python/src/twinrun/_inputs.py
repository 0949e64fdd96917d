"""Checks an input against its type, and keeps the caller's models and dataclasses as they are.

Pydantic runs a model's validators on an instance too, in place or on a rebuilt one. One that adds a
fee would add it again at each call.
"""

from typing import Any

from ._copies import Copy, is_instance
from ._dataclass_fields import checking_dataclass_fields
from ._dropped_fields import validator_of
from ._parts import leaves
from ._schemas import Node, rewritten

_VALIDATORS = ("function-before", "function-after", "function-wrap")


class InputType:
    def __init__(self, schema: Any) -> None:
        self._check = validator_of(checking_dataclass_fields(schema))
        self._build = validator_of(rewritten(schema, _passing_instances))
        # Otherwise a validator may lie round the class, and no instance has been through that one.
        self._is_class = "ref" in schema

    def checked(self, body: object) -> object:
        """Plain data becomes the declared type, as a dict may stand for a model."""
        trial = Copy(body)
        validated = self._check(trial.value)
        if not trial.instances:
            return validated
        if self._is_class and is_instance(validated) and isinstance(body, type(validated)):
            return body
        return self._built_around_instances(body)

    def _built_around_instances(self, body: object) -> object:
        given = Copy(body)
        copies = [copy for _, copy in given.instances]
        before = _contents(copies)
        built = self._build(given.value)
        if _contents(copies) != before:
            raise ValueError(
                "a validator would change a model or a dataclass inside this input; "
                "validate the whole input once, and pass the model that results"
            )
        return Copy(built, {id(copy): original for original, copy in given.instances}).value


def _contents(instances: list[Any]) -> list[object]:
    private = [getattr(it, "__pydantic_private__", None) for it in instances]
    return [*leaves([instances, private], with_excluded=True)]


def _passing_instances(node: Node) -> Node:
    """A class's `ref` is on the outermost of its own validators."""
    inner = node
    while inner["type"] in _VALIDATORS and "schema" in inner:
        inner = inner["schema"]
    if "ref" not in node or inner["type"] not in ("model", "dataclass"):
        return node
    instance = {"type": "is-instance", "cls": inner.get("generic_origin") or inner["cls"]}
    ref = node.pop("ref")
    return {"type": "union", "mode": "left_to_right", "choices": [instance, node], "ref": ref}
