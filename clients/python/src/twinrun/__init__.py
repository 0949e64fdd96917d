"""A client for Twinrun's HTTP API."""

from ._client import AsyncClient, Client
from ._errors import (
    AfterCommit,
    Bounced,
    Cancelled,
    CursorExpired,
    Declined,
    HandlerFailed,
    HistoryCut,
    KeyExpired,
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
from ._invocation import Invocation
from ._keys import new_key
from ._results import (
    BouncedSend,
    Changes,
    Commit,
    Committed,
    ExportPage,
    Queried,
    SendInFlight,
    State,
)

__all__ = [
    "AfterCommit",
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
    "ExportPage",
    "Handler",
    "HandlerFailed",
    "HistoryCut",
    "Invocation",
    "KeyExpired",
    "KeyReused",
    "Misconfigured",
    "Pending",
    "Queried",
    "Refused",
    "Rejected",
    "SendInFlight",
    "State",
    "TwinrunError",
    "Unavailable",
    "UnexpectedResult",
    "new_key",
]
