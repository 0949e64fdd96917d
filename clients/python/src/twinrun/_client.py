"""The blocking client and the asyncio client, which differ only in how they wait."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from datetime import datetime
from os import PathLike
from typing import Self

import httpx

from . import _operations
from ._call import Call, Keepers
from ._operations import Operation, T
from ._results import Changes, Commit, Committed, State

TIMEOUT_S = 30.0
PAGE_SIZE = 1000
# Each open call needs a connection, and httpx would close all but 20 of them after every answer.
LIMITS = httpx.Limits(max_connections=100, max_keepalive_connections=100)


def _trust(ca: str | PathLike[str] | None) -> ssl.SSLContext | bool:
    return True if ca is None else ssl.create_default_context(cafile=ca)


class Client:
    """A connection to a cluster, which threads may share.

    A call is sent to one keeper after another until it has an answer or `timeout` seconds have
    passed. `ca` is the cluster's `ca.pem`. Give `transport` in its place to set up httpx yourself.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca: str | PathLike[str] | None = None,
        timeout: float = TIMEOUT_S,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        self._keepers, self._timeout = Keepers(urls, token), timeout
        self._http = httpx.Client(verify=_trust(ca), limits=LIMITS, transport=transport)

    def invoke(self, entity: str, handler: str, body: object, *, key: str) -> Committed:
        """Runs a handler, or gives the outcome that the idempotency `key` already has."""
        return self._run(_operations.invoke(entity, handler, body, key))

    def recall(self, entity: str, key: str) -> Committed | None:
        """Gives the outcome of an idempotency key, or `None` if it is unused. It starts nothing."""
        return self._run(_operations.recall(entity, key))

    def get(self, entity: str) -> State | None:
        """Reads an entity's latest state, or `None` if it was never written."""
        return self._run(_operations.get(entity))

    def history(
        self, entity: str, *, before: datetime | None = None, page_size: int = PAGE_SIZE
    ) -> Iterator[Commit]:
        """Yields an entity's commits, newest first, and fetches pages as they are needed."""
        cursor = None
        while True:
            commits, cursor = self._run(_operations.history(entity, before, cursor, page_size))
            yield from commits
            if cursor is None:
                return

    def changes(
        self, cursor: str | None = None, *, follow: bool = False, page_size: int = PAGE_SIZE
    ) -> Iterator[Changes]:
        """Yields pages of all commits after `cursor`. With `follow` it waits for more, for ever."""
        while True:
            page = self._run(_operations.changes(cursor, page_size, follow))
            cursor = page.cursor
            if page.commits:
                yield page
            elif not follow:
                return

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, operation: Operation[T]) -> T:
        call = Call(operation, self._keepers, self._timeout)
        while (pause := call.record(self._send(call.request()))) is not None:
            time.sleep(pause)
        return call.result()

    def _send(self, request: httpx.Request) -> httpx.Response | httpx.RequestError:
        try:
            return self._http.send(request)
        except httpx.RequestError as error:
            return error


class AsyncClient:
    """`Client` for asyncio. Cancelling a call does not withdraw its invocation."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca: str | PathLike[str] | None = None,
        timeout: float = TIMEOUT_S,
        transport: httpx.AsyncBaseTransport | None = None,
    ) -> None:
        self._keepers, self._timeout = Keepers(urls, token), timeout
        self._http = httpx.AsyncClient(verify=_trust(ca), limits=LIMITS, transport=transport)

    async def invoke(self, entity: str, handler: str, body: object, *, key: str) -> Committed:
        return await self._run(_operations.invoke(entity, handler, body, key))

    async def recall(self, entity: str, key: str) -> Committed | None:
        return await self._run(_operations.recall(entity, key))

    async def get(self, entity: str) -> State | None:
        return await self._run(_operations.get(entity))

    async def history(
        self, entity: str, *, before: datetime | None = None, page_size: int = PAGE_SIZE
    ) -> AsyncIterator[Commit]:
        cursor = None
        while True:
            commits, cursor = await self._run(
                _operations.history(entity, before, cursor, page_size)
            )
            for commit in commits:
                yield commit
            if cursor is None:
                return

    async def changes(
        self, cursor: str | None = None, *, follow: bool = False, page_size: int = PAGE_SIZE
    ) -> AsyncIterator[Changes]:
        while True:
            page = await self._run(_operations.changes(cursor, page_size, follow))
            cursor = page.cursor
            if page.commits:
                yield page
            elif not follow:
                return

    async def aclose(self) -> None:
        await self._http.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _run(self, operation: Operation[T]) -> T:
        call = Call(operation, self._keepers, self._timeout)
        while (pause := call.record(await self._send(call.request()))) is not None:
            await asyncio.sleep(pause)
        return call.result()

    async def _send(self, request: httpx.Request) -> httpx.Response | httpx.RequestError:
        try:
            return await self._http.send(request)
        except httpx.RequestError as error:
            return error
