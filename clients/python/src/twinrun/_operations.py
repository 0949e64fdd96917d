"""Each request of the API, and what its answer means."""

import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any, Generic, Literal, TypeVar
from urllib.parse import quote, urlencode
from uuid import UUID

from . import _json
from ._errors import (
    HAS_COMMITTED,
    Bounced,
    Cancelled,
    CursorExpired,
    Declined,
    EntityDeleted,
    HandlerFailed,
    HistoryCut,
    KeyExpired,
    KeyReused,
    Pending,
    Refused,
    Rejected,
    ReplyErased,
    TwinrunError,
)
from ._handler import Handler
from ._invocation import Invocation
from ._results import (
    BouncedSend,
    Changes,
    Commit,
    Committed,
    ExportPage,
    IndexEntry,
    IndexPage,
    Queried,
    SendInFlight,
    State,
)

T = TypeVar("T", covariant=True)
Key = str | UUID
Order = Literal["newest", "oldest"]
Time = datetime | str | None
"""A text is in RFC 3339 form. The feed may also start at "now"."""
IndexValue = str | int | float | Decimal

_KEY_BYTES = 256
# A keeper takes 16 KiB for the request line and the headers together.
_TARGET_BYTES = 15 * 1024
_PLAIN_NAME = re.compile("[A-Za-z0-9_-]+")
_PLAIN_CALL = re.compile(f"{_PLAIN_NAME.pattern}/{_PLAIN_NAME.pattern} {_PLAIN_NAME.pattern}")
# A URL drops the segments "." and "..", so that the request would name something else.
_BAD_NAME = re.compile(r"\A\.{0,2}\Z|[\x00-\x1f\x7f-\x9f\ud800-\udfff]")
# A keeper drops a malformed trace. Any other than these could spoil its request, and so a payment.
_SENDABLE_TRACE = re.compile("[!-~]{1,256}")


class Answer(dict[str, Any]):
    """The body of a response, both decoded and as `text`."""

    __slots__ = ("text",)

    def __init__(self, text: str) -> None:
        super().__init__(_json.decode(text))
        self.text = text


@dataclass(slots=True)
class Operation(Generic[T]):
    method: str
    target: str
    decode: Callable[[Answer], T]
    key: str | None = None
    body: bytes = b""
    waits: bool = True
    """Whether the keeper is asked to wait for an outcome, or for news."""
    is_poll: bool = False
    """Whether a sound keeper may be silent for that whole wait."""
    is_read: bool = True
    is_batchable: bool = True
    traceparent: str | None = None


def prepare(entity: str, handler: str | Handler[Any, Any], body: object, key: Key) -> Invocation:
    name = handler if isinstance(handler, str) else handler.name
    # A name that can never be sent is refused before the caller stores it.
    _handler_path(entity, name)
    return Invocation(entity, name, _idempotency_key(key), _input_text(handler, body))


def _input_text(handler: str | Handler[Any, Any], body: object) -> str:
    if isinstance(body, bytes):
        return body.decode()
    return _json.encode(body) if isinstance(handler, str) else handler.encode(body)


def invoke(
    entity: str, handler: str | Handler[Any, Any], body: object, key: Key, traceparent: str | None
) -> Operation[Committed]:
    """The same as `prepare` and then `submit`, which would check the names twice."""
    target = _handler_path(entity, handler if isinstance(handler, str) else handler.name)
    return _invocation(
        target, _idempotency_key(key), _input_text(handler, body), handler, traceparent
    )


def submit(
    invocation: Invocation, handler: Handler[Any, Any] | None, traceparent: str | None
) -> Operation[Committed]:
    if handler is not None and handler.name != invocation.handler:
        raise ValueError(f"this invocation is of {invocation.handler}, and not of {handler.name}")
    target = _handler_path(invocation.entity, invocation.handler)
    return _invocation(
        target, _idempotency_key(invocation.key), invocation.body, handler, traceparent
    )


def _invocation(
    target: str,
    key: str,
    body: str,
    handler: str | Handler[Any, Any] | None,
    traceparent: str | None,
) -> Operation[Committed]:
    """A `Handler` gives the result its type."""
    operation = Operation("POST", target, _committed, key, body.encode(), is_read=False)
    if traceparent is not None and _SENDABLE_TRACE.fullmatch(traceparent):
        operation.traceparent = traceparent
    if isinstance(handler, Handler):
        operation.decode = lambda answer: handler.decode(_committed(answer))
    return operation


def recall(entity: str, key: Key) -> Operation[Committed | None]:
    return Operation("GET", _invocation_path(entity, key), _unless_absent(_committed))


def cancel(entity: str, key: Key) -> Operation[bool]:
    return Operation(
        "POST", f"{_invocation_path(entity, key)}/cancel", _is_cancelled, is_read=False
    )


def delete(entity: str, key: Key | None) -> Operation[None]:
    def decode(answer: Answer) -> None:
        # Any other answer is an invocation's, and is no success.
        if "deleted" not in answer:
            _committed(answer)

    key = None if key is None else _idempotency_key(key)
    return Operation("DELETE", _entity_path(entity), decode, key, is_read=False, is_batchable=False)


def query(entity: str, handler: str | Handler[Any, Any], body: object) -> Operation[Queried]:
    def decode(answer: Answer) -> Queried:
        _raise_if_problem(answer)
        result = answer["result"]
        if isinstance(handler, Handler):
            result = handler.read_result(_json.member_text(answer.text, "result"))
        return Queried(result, answer["version"])

    name = handler if isinstance(handler, str) else handler.name
    path = f"{_entity_path(entity)}/queries/{_segment('query', name)}"
    target = f"{path}?{_query(input=_input_text(handler, body))}"
    return Operation("GET", _unless_too_long(target, "the query's input"), decode)


def _unless_too_long(target: str, what: str) -> str:
    if len(target) > _TARGET_BYTES:
        raise Refused(f"{what} makes its URL over {_TARGET_BYTES} bytes", "too_large")
    return target


def get(entity: str) -> Operation[State | None]:
    return Operation("GET", _entity_path(entity), _unless_absent(_state_unless_deleted))


def get_all(entities: Iterable[str]) -> Operation[list[State | None]]:
    if isinstance(entities, str):
        raise TypeError(f"expected several entities, as in [{entities!r}]")
    body = _json.encode({"entities": list(entities)}).encode()
    return Operation("POST", "/v1/reads", _states, body=body)


@dataclass(frozen=True)
class HistoryPage:
    commits: list[Commit]
    next: str | None
    missing_through: int | None

    def check_whole(self, entity: str) -> None:
        if self.missing_through is not None:
            detail = f"the history of {entity} lacks the versions up to {self.missing_through}"
            raise HistoryCut(detail, self.missing_through)


def history(
    entity: str, period: tuple[Time, Time], order: Order, limit: int
) -> Callable[[str | None], Operation[HistoryPage]]:
    """Gives the request for the page at any cursor."""
    path, (after, before) = _entity_path(entity), map(_time, period)

    def decode(page: Answer) -> HistoryPage:
        return HistoryPage(_commits(page), page["next"], page.get("missing_through"))

    def at(cursor: str | None) -> Operation[HistoryPage]:
        query = _query(after=after, before=before, order=order, cursor=cursor, limit=limit)
        return Operation("GET", f"{path}/history?{query}", decode)

    return at


def changes(
    since: Time, entity_type: str | None, part: str | None, limit: int, follow: bool
) -> Callable[[str | None], Operation[tuple[Changes, bool]]]:
    """Gives the request for the page at any cursor, and for whether more commits are ready."""
    target = f"/v1/changes?{_query(since=_time(since), type=entity_type, part=part, limit=limit)}"

    def decode(page: Answer) -> tuple[Changes, bool]:
        return Changes(_commits(page), page["next"]), page["more"]

    def at(cursor: str | None) -> Operation[tuple[Changes, bool]]:
        # The cursor of a cluster with thousands of shards does not fit in a URL.
        body = _json.encode({"cursor": cursor or None}).encode()
        # Until the client has a cursor, a resend would start the feed at a later "now".
        waits = follow and bool(cursor)
        return Operation(
            "POST", target, decode, body=body, waits=waits, is_poll=waits, is_batchable=False
        )

    return at


def list_page(
    entity_type: str, prefix: str, cursor: str | None
) -> Operation[tuple[list[str], str | None]]:
    def decode(page: Answer) -> tuple[list[str], str | None]:
        _raise_if_problem(page)
        return page["entities"], page["next"]

    query = _query(prefix=prefix, cursor=cursor, limit=10_000)
    target = f"/v1/entities/{_segment('entity type', entity_type)}?{query}"
    return Operation("GET", target, decode, is_batchable=False)


def lookup(
    entity_type: str,
    index: str,
    prefix: Iterable[IndexValue],
    *,
    start: IndexValue | None,
    before: IndexValue | None,
    descending: bool,
    limit: int,
    cursor: str | None,
) -> Operation[IndexPage]:
    def decode(page: Answer) -> IndexPage:
        _raise_if_problem(page)
        entries = [IndexEntry(it["entity"], it["values"]) for it in page["entries"]]
        return IndexPage(entries, page["next"], page["complete"], page["fields"])

    def text(value: IndexValue) -> str:
        return str(value) if isinstance(value, Decimal) else _json.encode(value)

    bounds = {"from": start, "before": before}
    query = _query(
        prefix=f"[{','.join(map(text, prefix))}]",
        **{name: text(it) for name, it in bounds.items() if it is not None},
        order="desc" if descending else "asc",
        limit=limit,
        cursor=cursor,
    )
    path = f"/v1/indexes/{_segment('entity type', entity_type)}/{_segment('index', index)}"
    target = _unless_too_long(f"{path}?{query}", "a value of the lookup")
    return Operation("GET", target, decode, is_batchable=False)


def export_page(
    types: Iterable[str], cursor: str | None
) -> Operation[tuple[ExportPage, str | None]]:
    def decode(page: Answer) -> tuple[ExportPage, str | None]:
        _raise_if_problem(page)
        states = {it["entity"]: _state(it) for it in page["entities"]}
        fields = ("kind", "from", "to", "handler", "input", "parked")
        sends = [SendInFlight(*(it[name] for name in fields)) for it in page["sends"]]
        return ExportPage(datetime.fromisoformat(page["taken"]), states, sends), page["next"]

    target = f"/v1/exports?{_query(types=','.join(types))}"
    body = _json.encode({"cursor": cursor}).encode()
    return Operation("POST", target, decode, body=body, is_batchable=False)


def _time(time: Time) -> str | None:
    if time is None or isinstance(time, str):
        return time
    if not isinstance(time, datetime):
        raise TypeError(f"a time is a datetime or an RFC 3339 text, and not {time!r}")
    if time.utcoffset() is None:
        raise ValueError(f"{time} needs a time zone")
    return time.isoformat()


def _query(**values: object) -> str:
    return urlencode({name: it for name, it in values.items() if it is not None}, quote_via=quote)


def _checked(what: str, name: str) -> str:
    if _BAD_NAME.search(name):
        raise ValueError(f"{name!r} is not a valid {what}")
    return name


def _segment(what: str, name: str) -> str:
    return name if _PLAIN_NAME.fullmatch(name) else quote(_checked(what, name), safe="")


def _idempotency_key(key: Key) -> str:
    if isinstance(key, UUID):
        return str(key)
    if not isinstance(key, str):
        raise TypeError(f"an idempotency key is a str or a UUID, and not {key!r}")
    bare = _checked("idempotency key", key.strip(" "))
    # A keeper drops the spaces, unless release 0.1 stored the key with them.
    return key if len(key.encode()) <= _KEY_BYTES else bare


def _entity_path(entity: str) -> str:
    kind, slash, key = entity.partition("/") if isinstance(entity, str) else ("", "", "")
    if not slash:
        raise ValueError(f"an entity is TYPE/KEY, as in 'account/alice', and not {entity!r}")
    return f"/v1/entities/{_segment('entity type', kind)}/{_segment('entity key', key)}"


def _handler_path(entity: str, handler: str) -> str:
    if type(entity) is type(handler) is str and _PLAIN_CALL.fullmatch(f"{entity} {handler}"):
        return f"/v1/entities/{entity}/{handler}"
    return f"{_entity_path(entity)}/{_segment('handler', handler)}"


def _invocation_path(entity: str, key: Key) -> str:
    return f"{_entity_path(entity)}/invocations/{quote(_idempotency_key(key), safe='')}"


def _unless_absent(decode: Callable[[Answer], T]) -> Callable[[Answer], T | None]:
    return lambda answer: None if answer.get("code") == "not_found" else decode(answer)


def _is_cancelled(answer: Answer) -> bool:
    _raise_if_problem(answer)
    return answer["cancelled"] is True


def _state(answer: Answer) -> State:
    _raise_if_problem(answer)
    return State(answer["version"], answer["state"], answer["schema"])


def _state_unless_deleted(answer: Answer) -> State | None:
    has_no_state = answer.get("deleted") and answer["state"] is None
    return None if has_no_state or answer.get("code") == "entity_deleted" else _state(answer)


def _states(answer: Answer) -> list[State | None]:
    _raise_if_problem(answer)
    return [_state_unless_deleted(it) if it["version"] else None for it in answer["entities"]]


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
            it["origin"],
            it.get("token"),
            deleted=it.get("deleted", False),
            erased=it.get("erased", False),
        )
        for it in page["commits"]
    ]


def _committed(answer: Answer) -> Committed:
    has_bounced = answer.get("code") == "bounced"
    if not has_bounced:
        _raise_if_problem(answer)
    is_pending = answer.get("sends") == "pending"
    committed = Committed(
        answer["result"],
        answer["version"],
        answer["copies"],
        answer["attempts"],
        is_pending,
        _json.member_text(answer.text, "result"),
    )
    if has_bounced:
        listed = answer.get("bounced", [])
        sends = [BouncedSend(it["index"], it["to"], it["handler"], it["reason"]) for it in listed]
        reasons = ", ".join(sorted({send.reason for send in sends}))
        raise Bounced(f"a send bounced ({reasons}). {HAS_COMMITTED}", committed, sends)
    if is_pending:
        detail = f"a send is still on its way, and may yet bounce. {HAS_COMMITTED}"
        raise Pending(f"{detail} Ask again with the same key.", committed)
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
        case "cancelled":
            return Cancelled(detail)
        case "key_expired":
            return KeyExpired(detail)
        case "entity_deleted":
            return EntityDeleted(detail)
        case "reply_erased":
            return ReplyErased(detail, problem["committed"])
        case "key_reused":
            return KeyReused(detail)
        case "cursor_expired":
            return CursorExpired(detail)
        case code:
            return Refused(detail, code)
