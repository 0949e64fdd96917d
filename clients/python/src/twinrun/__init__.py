"""A client for Twinrun's HTTP API."""

from ._client import AsyncClient, Client
from ._errors import (
    Bounced,
    CursorExpired,
    Declined,
    HandlerFailed,
    KeyReused,
    Refused,
    Rejected,
    TwinrunError,
    Unavailable,
)
from ._results import BouncedSend, Changes, Commit, Committed, State

__all__ = [
    "AsyncClient",
    "Bounced",
    "BouncedSend",
    "Changes",
    "Client",
    "Commit",
    "Committed",
    "CursorExpired",
    "Declined",
    "HandlerFailed",
    "KeyReused",
    "Refused",
    "Rejected",
    "State",
    "TwinrunError",
    "Unavailable",
]
