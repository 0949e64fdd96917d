"""Makes changed copies of pydantic's core schemas."""

import os
import threading
from collections.abc import Callable
from typing import Any

Node = dict[str, Any]

_COMPLETE = "__pydantic_complete__"
_hiding = threading.RLock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_hiding.acquire, after_in_parent=_hiding.release, after_in_child=_hiding.release
    )


def rewritten(schema: Any, change: Callable[[Node], Node]) -> Any:
    if type(schema) in (list, tuple):
        return type(schema)(rewritten(it, change) for it in schema)
    if type(schema) is not dict:
        return schema
    is_node = isinstance(schema.get("type"), str)
    # A default and a field's documentation are the user's own data, whatever they look like.
    copy = {
        name: part if is_node and name in ("default", "metadata") else rewritten(part, change)
        for name, part in schema.items()
    }
    return change(copy) if is_node else copy


def compiled(make: Any, schema: Any, config: object = None) -> Any:
    """A validator or a serializer that does not reuse those of the models in the schema."""
    try:
        return make(schema, config, _use_prebuilt=False)
    except TypeError:
        return _compiled_with_models_hidden(make, schema, config)


def _compiled_with_models_hidden(make: Any, schema: Any, config: object) -> Any:
    """Pydantic 2.11 and 2.12 lack that option, and reuse those of each complete class."""
    classes: list[Any] = []

    def note(node: Node) -> Node:
        classes.append(node.get("cls"))
        return node

    rewritten(schema, note)
    with _hiding:
        complete = [it for it in classes if isinstance(it, type) and vars(it).get(_COMPLETE)]
        try:
            for it in complete:
                setattr(it, _COMPLETE, False)
            return make(schema, config)
        finally:
            for it in complete:
                setattr(it, _COMPLETE, True)
