"""A client for Twinrun's HTTP API."""

from ._client import AsyncClient, Client
from ._errors import (
    Bounced,
    CursorExpired,
    Declined,
    HandlerFailed,
    KeyReused,
    Misconfigured,
    Pending,
    Refused,
    Rejected,
    TwinrunError,
    Unavailable,
    UnexpectedResult,
)
from ._handler import Handler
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
    "Handler",
    "HandlerFailed",
    "KeyReused",
    "Misconfigured",
    "Pending",
    "Refused",
    "Rejected",
    "State",
    "TwinrunError",
    "Unavailable",
    "UnexpectedResult",
]
