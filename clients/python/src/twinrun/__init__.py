"""A client for Twinrun's HTTP API."""

from ._client import AsyncClient, Client
from ._errors import (
    Bounced,
    Declined,
    HandlerFailed,
    KeyReused,
    Refused,
    Rejected,
    TwinrunError,
    Unavailable,
)
from ._results import BouncedSend, Committed, State

__all__ = [
    "AsyncClient",
    "Bounced",
    "BouncedSend",
    "Client",
    "Committed",
    "Declined",
    "HandlerFailed",
    "KeyReused",
    "Refused",
    "Rejected",
    "State",
    "TwinrunError",
    "Unavailable",
]
