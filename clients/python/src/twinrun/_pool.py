"""The connections of one client on one event loop."""

import asyncio
import ctypes
import itertools
import os
import secrets
import ssl
import weakref

import aiohttp

# Each open call needs a connection. Further calls wait for one, within their deadlines.
CONNECTIONS_PER_KEEPER = 512
# It is below the idle time of keepers and of common load balancers.
IDLE_S = 30.0


class Pool:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, token: str, trust: ssl.SSLContext | None
    ) -> None:
        self.loop = loop
        # A session ignores `HTTP_PROXY` by default, so the token goes only to the given URLs.
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=trust or True,
                limit=0,
                limit_per_host=CONNECTIONS_PER_KEEPER,
                keepalive_timeout=IDLE_S,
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
        )
        self._name, self._requests = secrets.token_hex(12), itertools.count()
        weakref.finalize(self, _release, self.session, loop, os.getpid())

    def nonce(self) -> str:
        return f"{self._name}-{next(self._requests)}"


def _release(session: aiohttp.ClientSession, loop: asyncio.AbstractEventLoop, owner: int) -> None:
    if os.getpid() != owner:
        # A forked process shares the sockets and the poller with its parent. The session's
        # destructor would take them from the parent too, so it must not run, even at exit.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(session))
    elif loop.is_running() and not session.closed:
        asyncio.run_coroutine_threadsafe(session.close(), loop)
