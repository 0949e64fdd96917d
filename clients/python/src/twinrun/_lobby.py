"""Where calls wait while many others have yet to get a connection.

A call in a keeper's queue watches that keeper, and joins another queue if it seems silent. With
tens of thousands of them, that alone takes all of a client's time. A call here does nothing until
it is let in or its deadline comes. Even so it burdens the garbage collector, so one that would not
be let in by then is turned away.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Callable

from ._shares import Shares

# Enough to fill all of a keeper's connections at once.
UNSENT_CALLS = 512
# No call is turned away while fewer wait, as the cause may be a failover that is about to end.
FEW_CALLS = 4096

_Queue = OrderedDict[object, tuple[int, float, Callable[[], None]]]


class Lobby:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._unsent: set[object] = set()
        self._shares = Shares(UNSENT_CALLS)
        self._waiting: dict[str, _Queue] = defaultdict(OrderedDict)
        """By the kind of call. None is empty."""
        self._arrivals = 0
        self._is_woken = False
        self._turned_away: object = None
        self._crowded_at, self._let_in = 0.0, 0
        """Since when calls have waited, and how many have been let in."""

    def is_too_slow_for(self, kind: str, timeout: float) -> bool:
        """Whether a new call would wait for longer than this, at the pace so far."""
        waiting = sum(map(len, self._waiting.values()))
        # A kind with a short queue has the spare places, so the long ones say little of it.
        is_queue_short = len(self._waiting.get(kind, ())) * len(self._waiting) < FEW_CALLS
        if waiting < FEW_CALLS or is_queue_short or not self._let_in:
            return False
        elapsed = self._loop.time() - self._crowded_at
        return elapsed > timeout / 4 and waiting * elapsed > self._let_in * timeout

    def turn_away(self, caller: object) -> bool:
        """Says whether this is the caller that was turned away last."""
        last, self._turned_away = self._turned_away, caller
        return last is caller

    def enter(self, call: object, kind: str, stale_at: float, send: Callable[[], None]) -> bool:
        """Whether the call may go ahead. If not, `send` is called when it may."""
        may_pass = kind not in self._waiting and self._shares.holds_few(kind)
        if (may_pass or not self._waiting) and self._shares.has_room_for(kind):
            self._unsent.add(call)
            self._shares.take(kind)
            return True
        if not self._waiting:
            self._crowded_at, self._let_in = self._loop.time(), 0
        self._arrivals += 1
        self._waiting[kind][call] = (self._arrivals, stale_at, send)
        return False

    def leave(self, call: object, kind: str) -> None:
        """The call has a connection, or has ended."""
        self._stop_waiting(call, kind)
        if call in self._unsent:
            self._unsent.remove(call)
            self._shares.give_back(kind)
        if self._waiting and not self._is_woken:
            self._is_woken = True
            self._loop.call_soon(self._let_calls_in)

    def close(self) -> None:
        self._waiting.clear()

    def _stop_waiting(self, call: object, kind: str) -> None:
        if queue := self._waiting.get(kind):
            queue.pop(call, None)
            if not queue:
                del self._waiting[kind]

    def _first_arrival(self, kind: str) -> int:
        return next(iter(self._waiting[kind].values()))[0]

    def _let_calls_in(self) -> None:
        while self._waiting:
            kind = self._shares.next_of(self._waiting, self._first_arrival)
            if not self._shares.has_room_for(kind):
                break
            queue = self._waiting[kind]
            # Under overload, the oldest calls would all be sent too late to be answered.
            _, stale_at, _ = next(iter(queue.values()))
            call = next(reversed(queue) if stale_at < self._loop.time() else iter(queue))
            _, _, send = queue[call]
            self._stop_waiting(call, kind)
            self._unsent.add(call)
            self._shares.take(kind)
            self._let_in += 1
            send()
        self._is_woken = False
