"""What a client has learnt of one keeper."""

from dataclasses import dataclass


@dataclass(eq=False, slots=True)
class Keeper:
    url: str
    heard_at: float = 0.0
    """When it last sent a part of any call's answer, by `time.monotonic`."""
    has_answered: bool = False
    """Whether a keeper's answer has ever come from this URL."""
