"""The blocking client and the asyncio client, which differ only in how they wait."""

import asyncio
import builtins
import threading
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from os import PathLike
from typing import Any, Self, overload

from . import _background, _operations
from ._call import Call
from ._errors import Unavailable
from ._handler import Handler, Input
from ._invocation import Invocation
from ._keepers import Keepers
from ._operations import IndexValue, Key, Operation, Order, T, Time
from ._results import Changes, Commit, Committed, ExportPage, IndexPage, Queried, Result, State

TIMEOUT_S = 30.0
PAGE_SIZE = 1000
# A call keeps its own deadline. One that is this late has an event loop that no longer runs.
STALL_S = 5.0


class _BaseClient:
    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca: str | PathLike[str] | None = None,
        timeout: float = TIMEOUT_S,
    ) -> None:
        """`ca` is the cluster's `ca.pem`. `timeout` is for each call that is given none."""
        self._keepers, self._timeout = Keepers(urls, token, ca), timeout

    @overload
    def prepare(self, entity: str, handler: str, body: object, *, key: Key) -> Invocation: ...
    @overload
    def prepare(
        self, entity: str, handler: Handler[Input, Any], body: Input | bytes, *, key: Key
    ) -> Invocation: ...
    def prepare(
        self, entity: str, handler: str | Handler[Any, Any], body: object, *, key: Key
    ) -> Invocation:
        """Checks and serializes a request, and sends nothing. Store it, and then `submit` it."""
        return _operations.prepare(entity, handler, body, key)

    def _timeout_or_default(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else timeout


class Client(_BaseClient):
    """A connection to a cluster, which threads may share, and forked processes may inherit.

    A call is sent to one keeper after another until it has an answer or `timeout` seconds have
    passed. For an iterator, the timeout applies to each page.
    """

    @overload
    def invoke(
        self,
        entity: str,
        handler: str,
        body: object,
        *,
        key: Key,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed: ...
    @overload
    def invoke(
        self,
        entity: str,
        handler: Handler[Input, Result],
        body: Input | bytes,
        *,
        key: Key,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed[Result]: ...
    def invoke(
        self,
        entity: str,
        handler: str | Handler[Any, Any],
        body: object,
        *,
        key: Key,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed:
        """Runs a handler, or gives the outcome that the idempotency `key` already has."""
        return self._run(_operations.invoke(entity, handler, body, key, traceparent), timeout)

    @overload
    def submit(
        self,
        invocation: Invocation,
        *,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed: ...
    @overload
    def submit(
        self,
        invocation: Invocation,
        handler: Handler[Any, Result],
        *,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed[Result]: ...
    def submit(
        self,
        invocation: Invocation,
        handler: Handler[Any, Any] | None = None,
        *,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed:
        """Like `invoke`, for what `prepare` gave. A `handler` gives the result its type."""
        return self._run(_operations.submit(invocation, handler, traceparent), timeout)

    def recall(self, entity: str, key: Key, *, timeout: float | None = None) -> Committed | None:
        """Gives the outcome of an idempotency key, or `None` if it has not run yet."""
        return self._run(_operations.recall(entity, key), timeout)

    def cancel(self, entity: str, key: Key, *, timeout: float | None = None) -> bool:
        """Ends a key for good, or gives `False` if it has run. `recall` then has its outcome."""
        return self._run(_operations.cancel(entity, key), timeout)

    def delete(self, entity: str, *, key: Key | None = None, timeout: float | None = None) -> None:
        """Deletes an entity for good, or raises what `invoke` would. It is safe to repeat.

        Deletions without an idempotency `key` share one, so a further try needs its own.
        """
        self._run(_operations.delete(entity, key), timeout)

    def get_all(
        self, entities: Iterable[str], *, timeout: float | None = None
    ) -> builtins.list[State | None]:
        """Reads up to 1,000 entities as of one instant, and gives what `get` would for each."""
        return self._run(_operations.get_all(entities), timeout)

    def get(self, entity: str, *, timeout: float | None = None) -> State | None:
        """Reads an entity's latest state, or `None` if it was never written or is deleted."""
        return self._run(_operations.get(entity), timeout)

    @overload
    def query(
        self, entity: str, handler: str, body: object = None, *, timeout: float | None = None
    ) -> Queried: ...
    @overload
    def query(
        self,
        entity: str,
        handler: Handler[Input, Result],
        body: Input | bytes,
        *,
        timeout: float | None = None,
    ) -> Queried[Result]: ...
    def query(
        self,
        entity: str,
        handler: str | Handler[Any, Any],
        body: object = None,
        *,
        timeout: float | None = None,
    ) -> Queried:
        """Runs a read-only handler on an entity's latest state."""
        return self._run(_operations.query(entity, handler, body), timeout)

    def history(
        self,
        entity: str,
        *,
        after: Time = None,
        before: Time = None,
        order: Order = "newest",
        whole: bool = False,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> Iterator[Commit]:
        """Yields an entity's commits, and fetches pages as they are needed.

        With `whole`, it raises `HistoryCut` if older commits of the period may be missing.
        """
        page_at, cursor = _operations.history(entity, (after, before), order, page_size), None
        while True:
            page = self._run(page_at(cursor), timeout)
            if whole:
                page.check_whole(entity)
            yield from page.commits
            if (cursor := page.next) is None:
                return

    def changes(
        self,
        cursor: str | None = None,
        *,
        since: Time = None,
        entity_type: str | None = None,
        part: str | None = None,
        follow: bool = False,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> Iterator[Changes]:
        """Yields pages of all commits after `cursor`, or without one from `since`.

        A page may be empty, for the sake of its cursor: the first of a start from `since`, and one
        that has moved past the caller's last cursor, which could otherwise expire.

        With a `part` such as "3/16", it has only that share of the entities, each with all its
        commits. Give each reader another part, from "1/16" to "16/16".

        With `follow` it waits for more, for ever. Otherwise it ends once it has caught up.
        """
        page_at = _operations.changes(since, entity_type, part, page_size, follow)
        saves_cursors = since is not None or bool(cursor)
        while True:
            page, has_more = self._run(page_at(cursor), timeout)
            saves_cursors |= bool(page.commits)
            if page.commits or (saves_cursors and page.cursor != cursor):
                yield page
            cursor = page.cursor
            if not (follow or has_more):
                return

    def list(
        self, entity_type: str, *, prefix: str = "", timeout: float | None = None
    ) -> Iterator[str]:
        """Yields a type's entities whose keys begin with `prefix`, in order."""
        cursor = None
        while True:
            operation = _operations.list_page(entity_type, prefix, cursor)
            entities, cursor = self._run(operation, timeout)
            yield from entities
            if cursor is None:
                return

    def lookup(
        self,
        entity_type: str,
        index: str,
        *prefix: IndexValue,
        start: IndexValue | None = None,
        before: IndexValue | None = None,
        descending: bool = False,
        limit: int = 100,
        cursor: str | None = None,
        timeout: float | None = None,
    ) -> IndexPage:
        """A page of the entries whose first fields have the values in `prefix`.

        `start` and `before` bound the next field. `cursor` is the `next` of the page before.
        """
        operation = _operations.lookup(
            entity_type,
            index,
            prefix,
            start=start,
            before=before,
            descending=descending,
            limit=limit,
            cursor=cursor,
        )
        return self._run(operation, timeout)

    def export(self, *types: str, timeout: float | None = None) -> Iterator[ExportPage]:
        """Yields these types' states as of one cut. After `CursorExpired`, start again."""
        cursor = None
        while True:
            page, cursor = self._run(_operations.export_page(types, cursor), timeout)
            yield page
            if cursor is None:
                return

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._keepers.close(), _background.current().loop).result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, operation: Operation[T], timeout: float | None) -> T:
        # A bare lock is the cheapest way for one thread to wait for another.
        background, running = _background.current(), threading.Lock()
        running.acquire()
        timeout = self._timeout_or_default(timeout)
        call = Call(operation, self._keepers, timeout, running.release)
        background.run_soon(call.start)
        try:
            if not running.acquire(timeout=min(timeout + STALL_S, threading.TIMEOUT_MAX)):
                raise Unavailable("the outcome is unknown: the client's thread has stalled")
        except BaseException:
            background.run_soon(call.stop)
            raise
        return call.result()


class AsyncClient(_BaseClient):
    """`Client` for asyncio. Cancelling a call's task ends the call, but not its invocation."""

    @overload
    async def invoke(
        self,
        entity: str,
        handler: str,
        body: object,
        *,
        key: Key,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed: ...
    @overload
    async def invoke(
        self,
        entity: str,
        handler: Handler[Input, Result],
        body: Input | bytes,
        *,
        key: Key,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed[Result]: ...
    async def invoke(
        self,
        entity: str,
        handler: str | Handler[Any, Any],
        body: object,
        *,
        key: Key,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed:
        return await self._run(_operations.invoke(entity, handler, body, key, traceparent), timeout)

    @overload
    async def submit(
        self,
        invocation: Invocation,
        *,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed: ...
    @overload
    async def submit(
        self,
        invocation: Invocation,
        handler: Handler[Any, Result],
        *,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed[Result]: ...
    async def submit(
        self,
        invocation: Invocation,
        handler: Handler[Any, Any] | None = None,
        *,
        timeout: float | None = None,
        traceparent: str | None = None,
    ) -> Committed:
        return await self._run(_operations.submit(invocation, handler, traceparent), timeout)

    async def recall(
        self, entity: str, key: Key, *, timeout: float | None = None
    ) -> Committed | None:
        return await self._run(_operations.recall(entity, key), timeout)

    async def cancel(self, entity: str, key: Key, *, timeout: float | None = None) -> bool:
        return await self._run(_operations.cancel(entity, key), timeout)

    async def delete(
        self, entity: str, *, key: Key | None = None, timeout: float | None = None
    ) -> None:
        await self._run(_operations.delete(entity, key), timeout)

    async def get_all(
        self, entities: Iterable[str], *, timeout: float | None = None
    ) -> builtins.list[State | None]:
        return await self._run(_operations.get_all(entities), timeout)

    async def get(self, entity: str, *, timeout: float | None = None) -> State | None:
        return await self._run(_operations.get(entity), timeout)

    @overload
    async def query(
        self, entity: str, handler: str, body: object = None, *, timeout: float | None = None
    ) -> Queried: ...
    @overload
    async def query(
        self,
        entity: str,
        handler: Handler[Input, Result],
        body: Input | bytes,
        *,
        timeout: float | None = None,
    ) -> Queried[Result]: ...
    async def query(
        self,
        entity: str,
        handler: str | Handler[Any, Any],
        body: object = None,
        *,
        timeout: float | None = None,
    ) -> Queried:
        return await self._run(_operations.query(entity, handler, body), timeout)

    async def history(
        self,
        entity: str,
        *,
        after: Time = None,
        before: Time = None,
        order: Order = "newest",
        whole: bool = False,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> AsyncIterator[Commit]:
        page_at, cursor = _operations.history(entity, (after, before), order, page_size), None
        while True:
            page = await self._run(page_at(cursor), timeout)
            if whole:
                page.check_whole(entity)
            for commit in page.commits:
                yield commit
            if (cursor := page.next) is None:
                return

    async def changes(
        self,
        cursor: str | None = None,
        *,
        since: Time = None,
        entity_type: str | None = None,
        part: str | None = None,
        follow: bool = False,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> AsyncIterator[Changes]:
        page_at = _operations.changes(since, entity_type, part, page_size, follow)
        saves_cursors = since is not None or bool(cursor)
        while True:
            page, has_more = await self._run(page_at(cursor), timeout)
            saves_cursors |= bool(page.commits)
            if page.commits or (saves_cursors and page.cursor != cursor):
                yield page
            cursor = page.cursor
            if not (follow or has_more):
                return

    async def list(
        self, entity_type: str, *, prefix: str = "", timeout: float | None = None
    ) -> AsyncIterator[str]:
        cursor = None
        while True:
            operation = _operations.list_page(entity_type, prefix, cursor)
            entities, cursor = await self._run(operation, timeout)
            for entity in entities:
                yield entity
            if cursor is None:
                return

    async def lookup(
        self,
        entity_type: str,
        index: str,
        *prefix: IndexValue,
        start: IndexValue | None = None,
        before: IndexValue | None = None,
        descending: bool = False,
        limit: int = 100,
        cursor: str | None = None,
        timeout: float | None = None,
    ) -> IndexPage:
        operation = _operations.lookup(
            entity_type,
            index,
            prefix,
            start=start,
            before=before,
            descending=descending,
            limit=limit,
            cursor=cursor,
        )
        return await self._run(operation, timeout)

    async def export(self, *types: str, timeout: float | None = None) -> AsyncIterator[ExportPage]:
        cursor = None
        while True:
            page, cursor = await self._run(_operations.export_page(types, cursor), timeout)
            yield page
            if cursor is None:
                return

    async def aclose(self) -> None:
        await self._keepers.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _run(self, operation: Operation[T], timeout: float | None) -> T:
        ended = asyncio.get_running_loop().create_future()

        def on_end() -> None:
            if not ended.cancelled():
                ended.set_result(None)

        call = Call(operation, self._keepers, self._timeout_or_default(timeout), on_end)
        call.start()
        try:
            await ended
        except BaseException:
            call.stop()
            raise
        return call.result()
