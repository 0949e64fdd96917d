"""What calls return. Results and states are decoded JSON, in which numbers are exact."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any, Generic

from typing_extensions import TypeVar

Result = TypeVar("Result", default=Any)


@dataclass(frozen=True)
class Committed(Generic[Result]):
    result: Result
    version: int
    copies: list[str]
    """The workers that agreed."""
    attempts: int
    sends_pending: bool
    """Whether a send is still on its way, as it is in the commit that `Pending` carries."""
    result_json: str
    """The result, exactly as the copies wrote it."""


@dataclass(frozen=True)
class BouncedSend:
    index: int
    """Its place among the handler's undelayed sends, from 0."""
    to: str | None
    handler: str | None
    reason: str


@dataclass(frozen=True)
class State:
    version: int
    state: Any
    schema: int
    """The schema that `state` was written in. A read does not migrate it."""


@dataclass(frozen=True)
class Queried(Generic[Result]):
    result: Result
    version: int
    """That of the state which the query saw, or 0 if the entity was never written."""


@dataclass(frozen=True)
class Commit:
    """A commit in an entity's history, or in the change feed."""

    entity: str
    version: int
    at: datetime
    handler: str
    idempotency_key: str | None
    """That of the client's invocation that led to the commit."""
    events: list[Any]
    origin: str | None
    """The entity on which that invocation began. A key is unique only for one entity."""
    token: str | None = None
    """The token that its client showed: a name, a colon, and the first digits of a SHA-256."""
    deleted: bool = False
    """It deleted its entity."""
    erased: bool = False
    """Its entity is deleted, and it has lost its events, its origin and its key."""


@dataclass(frozen=True)
class Changes:
    commits: list[Commit]
    cursor: str
    """Resumes the feed after these commits. Store it together with what you make of them."""


@dataclass(frozen=True)
class SendInFlight:
    kind: str
    """Such as `send` or `bounce`."""
    sender: str
    to: str
    handler: str
    input: Any
    parked: str | None


@dataclass(frozen=True)
class ExportPage:
    taken: datetime
    states: dict[str, State]
    """By entity."""
    sends: list[SendInFlight]


@dataclass(frozen=True)
class IndexEntry:
    entity: str
    values: list[Any]
    """One for each of the index's fields."""


@dataclass(frozen=True)
class IndexPage:
    entries: list[IndexEntry]
    next: str | None
    """The next page's cursor. A page may be short, or even empty, and still have one."""
    complete: bool
    """If false, the index has yet to be filled, and entities may be missing."""
    fields: list[str]
