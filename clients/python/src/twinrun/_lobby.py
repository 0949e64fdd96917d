"""Where calls wait while many others have yet to get a connection.

A call in a keeper's queue watches that keeper, and joins another queue if it seems silent. With
tens of thousands of them, that alone takes all of a client's time. A call here does nothing until
it is let in or its deadline comes. Even so it burdens the garbage collector, so one that would not
be let in by then is turned away.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

# Enough to fill all of a keeper's connections at once.
UNSENT_CALLS = 512
# No call is turned away while fewer wait, as the cause may be a failover that is about to end.
FEW_CALLS = 4096


class Lobby:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._unsent: set[object] = set()
        self._waiting: OrderedDict[object, tuple[float, Callable[[], None]]] = OrderedDict()
        self._is_woken = False
        self._turned_away: object = None
        self._crowded_at, self._let_in = 0.0, 0
        """Since when calls have waited, and how many have been let in."""

    def is_too_slow_for(self, timeout: float) -> bool:
        """Whether a new call would wait for longer than this, at the pace so far."""
        if len(self._waiting) < FEW_CALLS or not self._let_in:
            return False
        elapsed = self._loop.time() - self._crowded_at
        return elapsed > timeout / 4 and len(self._waiting) * elapsed > self._let_in * timeout

    def turn_away(self, caller: object) -> bool:
        """Says whether this is the caller that was turned away last."""
        last, self._turned_away = self._turned_away, caller
        return last is caller

    def enter(self, call: object, stale_at: float, send: Callable[[], None]) -> bool:
        """Whether the call may go ahead. If not, `send` is called when it may."""
        if not self._waiting:
            if len(self._unsent) < UNSENT_CALLS:
                self._unsent.add(call)
                return True
            self._crowded_at, self._let_in = self._loop.time(), 0
        self._waiting[call] = (stale_at, send)
        return False

    def leave(self, call: object) -> None:
        """The call has a connection, or has ended."""
        self._waiting.pop(call, None)
        self._unsent.discard(call)
        if self._waiting and not self._is_woken:
            self._is_woken = True
            self._loop.call_soon(self._let_calls_in)

    def close(self) -> None:
        self._waiting.clear()

    def _let_calls_in(self) -> None:
        while self._waiting and len(self._unsent) < UNSENT_CALLS:
            # Under overload, the oldest calls would all be sent too late to be answered.
            stale_at, _ = next(iter(self._waiting.values()))
            call, (_, send) = self._waiting.popitem(last=stale_at < self._loop.time())
            self._unsent.add(call)
            self._let_in += 1
            send()
        self._is_woken = False
