"""Looks up host names on threads of its own.

aiohttp's resolver uses an executor, and Python shuts every executor when the main thread ends,
although other threads and `atexit` functions may still make calls.
"""

import asyncio
import os
import socket
import threading
import time
from concurrent.futures import Future

from aiohttp.abc import AbstractResolver, ResolveResult

# A name server that is silent must not hold up the program's forks for long.
LONGEST_FORK_DELAY_S = 2.0


class Resolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        found: Future[list[ResolveResult]] = Future()
        threading.Thread(target=_look_up, args=[found, host, port, family], daemon=True).start()
        return await asyncio.wrap_future(found)

    async def close(self) -> None:
        pass


def _look_up(found: Future[list[ResolveResult]], host: str, port: int, family: int) -> None:
    if not found.set_running_or_notify_cancel():
        return
    with _not_forking:
        _looking_up.add(threading.current_thread())
    try:
        found.set_result(_addresses(host, port, family))
    except Exception as error:
        found.set_exception(error)
    finally:
        _looking_up.discard(threading.current_thread())


def _addresses(host: str, port: int, family: int) -> list[ResolveResult]:
    return [
        ResolveResult(
            hostname=host,
            # Unlike the address's first field, this has the zone of a link-local address.
            host=socket.getnameinfo(address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
            port=port,
            family=its_family,
            proto=proto,
            flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
        )
        for its_family, _, proto, _, address in socket.getaddrinfo(
            host, port, family, socket.SOCK_STREAM
        )
    ]


def _pause_lookups() -> None:
    """A lookup holds locks of the C library, which nobody would release in the child."""
    _not_forking.acquire()
    deadline = time.monotonic() + LONGEST_FORK_DELAY_S
    for thread in _looking_up.copy():
        thread.join(deadline - time.monotonic())


def _resume_in_child() -> None:
    _looking_up.clear()
    _not_forking.release()


_not_forking = threading.Lock()
_looking_up: set[threading.Thread] = set()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_pause_lookups, after_in_parent=_not_forking.release, after_in_child=_resume_in_child
    )
