"""Checks the fields of a standard dataclass, which nothing validated when it was made.

Pydantic's `revalidate_instances` would do more: it runs `__post_init__` again, and fails on a field
that has an alias or `init=False`.
"""

from typing import Any

from ._copies import Copy
from ._schemas import Node, rewritten


def checking_dataclass_fields(schema: Any) -> Any:
    return rewritten(schema, _checking_fields)


def _checking_fields(node: Node) -> Node:
    if node["type"] != "dataclass" or "__pydantic_validator__" in vars(node["cls"]):
        return node
    from pydantic_core import core_schema

    arguments = node["schema"]
    while arguments["type"] != "dataclass-args":
        arguments = arguments["schema"]
    # A field that is never sent may hold anything, such as a link back to its owner.
    schemas = {
        it["name"]: {"type": "any"} if it.get("serialization_exclude") else it["schema"]
        for it in arguments["fields"]
        if not it.get("init_only")
    }

    def check(value: object, validate: Any) -> object:
        if isinstance(value, node.get("generic_origin") or node["cls"]):
            held = {name: getattr(value, name) for name in schemas if hasattr(value, name)}
            # Pydantic does not validate a default either, such as a `None` for an `int`.
            given = {name: it for name, it in held.items() if not _is_default(it, schemas[name])}
            validate(Copy(given).value)
        return value

    fields = {
        name: core_schema.typed_dict_field(it, required=False) for name, it in schemas.items()
    }
    as_dict = core_schema.typed_dict_schema(fields, config=node.get("config"))
    ref = node.pop("ref", None)
    steps: list[Any] = [core_schema.no_info_wrap_validator_function(check, as_dict), node]
    return dict(core_schema.chain_schema(steps, ref=ref))


def _is_default(value: object, schema: Node) -> bool:
    return "default" in schema and value is schema["default"]
