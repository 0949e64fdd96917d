"""A client for Twinrun's HTTP API."""

from ._client import AsyncClient, Client
from ._errors import (
    Bounced,
    Cancelled,
    CursorExpired,
    Declined,
    HandlerFailed,
    HistoryCut,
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
    "Cancelled",
    "Changes",
    "Client",
    "Commit",
    "Committed",
    "CursorExpired",
    "Declined",
    "Handler",
    "HandlerFailed",
    "HistoryCut",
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
