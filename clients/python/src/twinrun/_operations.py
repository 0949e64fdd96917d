"""Each request of the API, and what its answer means."""

import json
import unicodedata
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Generic, TypeVar
from urllib.parse import quote, urlencode

from ._errors import (
    Bounced,
    CursorExpired,
    Declined,
    HandlerFailed,
    KeyReused,
    Refused,
    Rejected,
    TwinrunError,
)
from ._results import BouncedSend, Changes, Commit, Committed, State

T = TypeVar("T")
Answer = dict[str, Any]


@dataclass(frozen=True)
class Operation(Generic[T]):
    method: str
    target: str
    decode: Callable[[Answer], T]
    key: str | None = None
    body: bytes = b""
    waits: bool = True
    """Whether the keeper is asked to wait for an outcome, or for news."""


def invoke(entity: str, handler: str, body: object, key: str) -> Operation[Committed]:
    target = f"{_entity_path(entity)}/{_segment('handler', handler)}"
    text = json.dumps(body, allow_nan=False, ensure_ascii=False, separators=(",", ":"))
    return Operation("POST", target, _committed, _idempotency_key(key), text.encode())


def recall(entity: str, key: str) -> Operation[Committed | None]:
    target = f"{_entity_path(entity)}/invocations/{quote(_idempotency_key(key), safe='')}"
    return Operation("GET", target, _unless_absent(_committed))


def get(entity: str) -> Operation[State | None]:
    return Operation("GET", _entity_path(entity), _unless_absent(_state))


def history(
    entity: str, before: datetime | None, cursor: str | None, limit: int
) -> Operation[tuple[list[Commit], str | None]]:
    if before is not None and before.utcoffset() is None:
        raise ValueError("`before` needs a time zone")
    query = _query(before=before and before.isoformat(), cursor=cursor, limit=limit)
    target = f"{_entity_path(entity)}/history?{query}"
    return Operation("GET", target, lambda page: (_commits(page), page["next"]))


def changes(cursor: str | None, limit: int, follow: bool) -> Operation[Changes]:
    target = f"/v1/changes?{_query(cursor=cursor, limit=limit)}"
    return Operation("GET", target, lambda it: Changes(_commits(it), it["next"]), waits=follow)


def _query(**values: object) -> str:
    return urlencode({name: it for name, it in values.items() if it is not None}, quote_via=quote)


def _checked(what: str, name: str) -> str:
    # A URL drops the segments "." and "..", so that the request would name something else.
    if name in ("", ".", "..") or any(unicodedata.category(it) == "Cc" for it in name):
        raise ValueError(f"{name!r} is not a valid {what}")
    return name


def _segment(what: str, name: str) -> str:
    return quote(_checked(what, name), safe="")


def _idempotency_key(key: str) -> str:
    # Every interface of Twinrun drops these spaces, because a header cannot carry them.
    return _checked("idempotency key", key.strip(" "))


def _entity_path(entity: str) -> str:
    kind, slash, key = entity.partition("/")
    if not slash:
        raise ValueError(f"an entity is TYPE/KEY, as in 'account/alice', and not {entity!r}")
    return f"/v1/entities/{_segment('entity type', kind)}/{_segment('entity key', key)}"


def _unless_absent(decode: Callable[[Answer], T]) -> Callable[[Answer], T | None]:
    return lambda answer: None if answer.get("code") == "not_found" else decode(answer)


def _state(answer: Answer) -> State:
    _raise_if_problem(answer)
    return State(answer["version"], answer["state"])


def _commits(page: Answer) -> list[Commit]:
    _raise_if_problem(page)
    return [
        Commit(
            it["entity"],
            it["version"],
            datetime.fromisoformat(it["at"]),
            it["handler"],
            it["idempotency_key"],
            it["events"],
        )
        for it in page["commits"]
    ]


def _committed(answer: Answer) -> Committed:
    _raise_if_problem(answer)
    is_pending = answer.get("sends") == "pending"
    committed = Committed(
        answer["result"], answer["version"], answer["copies"], answer["attempts"], is_pending
    )
    if answer.get("sends") == "bounced":
        listed = answer.get("bounced", [])
        sends = [BouncedSend(it["index"], it["to"], it["handler"], it["reason"]) for it in listed]
        reasons = ", ".join(sorted({send.reason for send in sends}))
        raise Bounced(f"the invocation committed, but a send bounced: {reasons}", committed, sends)
    return committed


def _raise_if_problem(answer: Answer) -> None:
    if "code" in answer:
        raise _error(answer)


def _error(problem: Answer) -> TwinrunError:
    detail, effects = problem["detail"], problem.get("effects", [])
    match problem["code"]:
        case "declined":
            return Declined(detail, problem["reason"], effects)
        case "diverged":
            return Rejected(detail, problem["attempts"], effects)
        case "handler_failed":
            return HandlerFailed(detail, effects)
        case "key_reused":
            return KeyReused(detail)
        case "cursor_expired":
            return CursorExpired(detail)
        case code:
            return Refused(detail, code)
