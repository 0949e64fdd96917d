"""Makes changed copies of pydantic's core schemas."""

from collections.abc import Callable
from typing import Any

Node = dict[str, Any]


def rewritten(schema: Any, change: Callable[[Node], Node]) -> Any:
    if type(schema) is list:
        return [rewritten(it, change) for it in schema]
    if type(schema) is not dict:
        return schema
    is_node = isinstance(schema.get("type"), str)
    # A default is the user's own data, whatever it looks like.
    copy = {
        name: part if is_node and name == "default" else rewritten(part, change)
        for name, part in schema.items()
    }
    return change(copy) if is_node else copy


def compiled(make: Any, schema: Any, config: object = None) -> Any:
    """A validator or a serializer that does not reuse those of the models in the schema."""
    try:
        return make(schema, config, _use_prebuilt=False)
    except TypeError:
        # Older versions have no such option.
        return make(schema, config)
