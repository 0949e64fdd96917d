"""The blocking client and the asyncio client, which differ only in how they wait."""

import asyncio
import threading
from collections.abc import AsyncIterator, Iterator, Sequence
from datetime import datetime
from os import PathLike
from typing import Any, Self, overload

from . import _background, _operations
from ._call import Call
from ._handler import Handler, Input
from ._keepers import Keepers
from ._operations import Key, Operation, T
from ._results import Changes, Commit, Committed, Result, State

TIMEOUT_S = 30.0
PAGE_SIZE = 1000


class _Settings:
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

    def _timeout_or_default(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else timeout


class Client(_Settings):
    """A connection to a cluster, which threads may share, and forked processes may inherit.

    A call is sent to one keeper after another until it has an answer or `timeout` seconds have
    passed. For an iterator, the timeout applies to each page.
    """

    @overload
    def invoke(
        self, entity: str, handler: str, body: object, *, key: Key, timeout: float | None = None
    ) -> Committed: ...
    @overload
    def invoke(
        self,
        entity: str,
        handler: Handler[Input, Result],
        body: Input,
        *,
        key: Key,
        timeout: float | None = None,
    ) -> Committed[Result]: ...
    def invoke(
        self,
        entity: str,
        handler: str | Handler[Any, Any],
        body: object,
        *,
        key: Key,
        timeout: float | None = None,
    ) -> Committed:
        """Runs a handler, or gives the outcome that the idempotency `key` already has."""
        return self._run(_operations.invoke(entity, handler, body, key), timeout)

    def recall(self, entity: str, key: Key, *, timeout: float | None = None) -> Committed | None:
        """Gives the outcome of an idempotency key, or `None` if it has not run yet."""
        return self._run(_operations.recall(entity, key), timeout)

    def get(self, entity: str, *, timeout: float | None = None) -> State | None:
        """Reads an entity's latest state, or `None` if it was never written."""
        return self._run(_operations.get(entity), timeout)

    def history(
        self,
        entity: str,
        *,
        before: datetime | None = None,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> Iterator[Commit]:
        """Yields an entity's commits, newest first, and fetches pages as they are needed."""
        cursor = None
        while True:
            commits, cursor = self._run(
                _operations.history(entity, before, cursor, page_size), timeout
            )
            yield from commits
            if cursor is None:
                return

    def changes(
        self,
        cursor: str | None = None,
        *,
        follow: bool = False,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> Iterator[Changes]:
        """Yields pages of all commits after `cursor`. With `follow` it waits for more, for ever."""
        while True:
            page = self._run(_operations.changes(cursor, page_size, follow), timeout)
            cursor = page.cursor
            if page.commits:
                yield page
            elif not follow:
                return

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._keepers.close(), _background.loop()).result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, operation: Operation[T], timeout: float | None) -> T:
        # A bare lock is the cheapest way for one thread to wait for another.
        loop, running = _background.loop(), threading.Lock()
        running.acquire()
        call = Call(operation, self._keepers, self._timeout_or_default(timeout), running.release)
        loop.call_soon_threadsafe(call.start)
        try:
            running.acquire()
        except BaseException:
            loop.call_soon_threadsafe(call.stop)
            raise
        return call.result()


class AsyncClient(_Settings):
    """`Client` for asyncio. Cancelling a call's task ends the call, but not its invocation."""

    @overload
    async def invoke(
        self, entity: str, handler: str, body: object, *, key: Key, timeout: float | None = None
    ) -> Committed: ...
    @overload
    async def invoke(
        self,
        entity: str,
        handler: Handler[Input, Result],
        body: Input,
        *,
        key: Key,
        timeout: float | None = None,
    ) -> Committed[Result]: ...
    async def invoke(
        self,
        entity: str,
        handler: str | Handler[Any, Any],
        body: object,
        *,
        key: Key,
        timeout: float | None = None,
    ) -> Committed:
        return await self._run(_operations.invoke(entity, handler, body, key), timeout)

    async def recall(
        self, entity: str, key: Key, *, timeout: float | None = None
    ) -> Committed | None:
        return await self._run(_operations.recall(entity, key), timeout)

    async def get(self, entity: str, *, timeout: float | None = None) -> State | None:
        return await self._run(_operations.get(entity), timeout)

    async def history(
        self,
        entity: str,
        *,
        before: datetime | None = None,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> AsyncIterator[Commit]:
        cursor = None
        while True:
            commits, cursor = await self._run(
                _operations.history(entity, before, cursor, page_size), timeout
            )
            for commit in commits:
                yield commit
            if cursor is None:
                return

    async def changes(
        self,
        cursor: str | None = None,
        *,
        follow: bool = False,
        page_size: int = PAGE_SIZE,
        timeout: float | None = None,
    ) -> AsyncIterator[Changes]:
        while True:
            page = await self._run(_operations.changes(cursor, page_size, follow), timeout)
            cursor = page.cursor
            if page.commits:
                yield page
            elif not follow:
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
        finally:
            call.stop()
        return call.result()
