"""The connections of one client on one event loop."""

import asyncio
import ctypes
import itertools
import secrets
import ssl
import weakref
from collections.abc import Callable, Coroutine
from contextvars import ContextVar
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from . import _process
from ._resolver import Resolver
from ._timers import Timers

# It is below the idle time of keepers and of common load balancers.
IDLE_S = 30.0

# Whether every call in the current task's request still waits for it.
is_still_wanted: ContextVar[Callable[[], bool]] = ContextVar("is_still_wanted")


class Withdrawn(Exception):
    """A call ended while its request was connecting. The connection is kept for the next one."""


class Broken(Exception):
    """Hides its cause from aiohttp, which would send a GET or a DELETE again after some errors."""


async def _send_once(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """A call must see every try, or it takes the refusal of a second as proof that none has run."""
    try:
        return await send(request)
    except aiohttp.ClientError as error:
        raise Broken from error


class _Connector(aiohttp.TCPConnector):
    async def connect(self, *args: Any, **options: Any) -> Connection:
        connection = await super().connect(*args, **options)
        if not is_still_wanted.get()():
            connection.release()
            raise Withdrawn
        return connection


class Pool:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, token: str, trust: ssl.SSLContext | None
    ) -> None:
        self.loop = loop
        self.timers = Timers(loop)
        self._tasks: set[asyncio.Task[None]] = set()
        """Those of all requests, some of which outlive their calls."""
        # A session ignores `HTTP_PROXY` by default, so the token goes only to the given URLs.
        self.session = aiohttp.ClientSession(
            connector=_Connector(
                ssl=trust or True, limit=0, keepalive_timeout=IDLE_S, resolver=Resolver()
            ),
            headers={
                "authorization": f"Bearer {token}",
                "content-type": "application/json",
                # A compressed answer would no longer match its digests.
                "accept-encoding": "identity",
            },
            # A call keeps its own time, with one timer for all its attempts.
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            middlewares=[_send_once],
        )
        self._name, self._requests = secrets.token_hex(12), itertools.count()
        # A forked process shares the sockets and the poller with its parent. The session's
        # destructor would take them from the parent too, so it must not run there, even at exit.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self.session))
        release = weakref.finalize(self, _release, self.session, loop, _process.identity())
        # The program's own `atexit` functions may still make calls.
        release.atexit = False

    def nonce(self) -> str:
        return f"{self._name}-{next(self._requests)}"

    def start(self, request: Coroutine[Any, Any, None]) -> None:
        task = self.loop.create_task(request)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await self.session.close()
        await asyncio.gather(*self._tasks, return_exceptions=True)


def _release(
    session: aiohttp.ClientSession, loop: asyncio.AbstractEventLoop, owner: tuple[int, int]
) -> None:
    if _process.identity() == owner:
        ctypes.pythonapi.Py_DecRef(ctypes.py_object(session))
        if loop.is_running() and not session.closed:
            asyncio.run_coroutine_threadsafe(session.close(), loop)
