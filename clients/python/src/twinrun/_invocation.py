"""A request that has been serialized, and can be stored."""

import json
from dataclasses import asdict, dataclass
from typing import Self


@dataclass(frozen=True, slots=True)
class Invocation:
    """What `prepare` gives. Each `submit` of it sends the same bytes, from any process."""

    entity: str
    handler: str
    key: str
    """The idempotency key."""
    body: str
    """The input, as JSON."""

    def to_json(self) -> str:
        """The TypeScript and Rust clients store an invocation in the same form."""
        return json.dumps(asdict(self))

    @classmethod
    def from_json(cls, text: str | bytes) -> Self:
        return cls(**json.loads(text))
