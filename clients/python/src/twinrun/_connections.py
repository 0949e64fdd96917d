"""Decides when an attempt may use a connection to a keeper, or open one.

A TLS handshake costs the client as much as many calls. If each call that waits opened a connection,
the handshakes would make more calls wait. So attempts queue here, where they cost nothing, and few
connections are opened at a time. aiohttp holds the connections, and this only counts them.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

CONNECTIONS_PER_KEEPER = 512
HANDSHAKES_PER_KEEPER = 16
# A slower handshake makes way for another, as a load balancer may have given it to a paused keeper.
HANDSHAKE_S = 0.5


@dataclass(eq=False, slots=True)
class Ticket:
    """An attempt's place in the queue, and then its right to one connection."""

    connections: "Connections"
    stale_at: float
    """When half of its call's time has gone."""
    on_admission: Callable[[], None] | None
    """`None` once it has left the queue."""
    is_withdrawn: bool = False
    handshake: asyncio.TimerHandle | None = None

    def withdraw(self) -> None:
        """The request is not written after this, if it has not been yet."""
        self.on_admission, self.is_withdrawn = None, True


class Connections:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue: deque[Ticket] = deque()
        self._busy = self._idle = self._handshakes = 0

    @property
    def has_backlog(self) -> bool:
        return bool(self._queue)

    def enqueue(self, ticket: Ticket) -> None:
        self._queue.append(ticket)
        self._admit()

    def begin_handshake(self, ticket: Ticket) -> None:
        # Any connections that were counted as idle have been closed since.
        self._idle = 0
        self._count_handshake(ticket)

    def end_handshake(self, ticket: Ticket) -> None:
        if ticket.handshake is not None:
            ticket.handshake.cancel()
            ticket.handshake = None
            self._handshakes -= 1
            self._admit()

    def release(self, ticket: Ticket, is_reusable: bool) -> None:
        self._busy -= 1
        self._idle += is_reusable
        self.end_handshake(ticket)
        self._admit()

    def close(self) -> None:
        self._queue.clear()

    def _count_handshake(self, ticket: Ticket) -> None:
        if ticket.handshake is None:
            ticket.handshake = self._loop.call_later(HANDSHAKE_S, self.end_handshake, ticket)
            self._handshakes += 1

    def _admit(self) -> None:
        queue = self._queue
        while queue:
            if queue[0].on_admission is None:
                queue.popleft()
                continue
            can_connect = self._idle or self._handshakes < HANDSHAKES_PER_KEEPER
            if self._busy >= CONNECTIONS_PER_KEEPER or not can_connect:
                return
            # Under overload, the oldest calls would all be sent too late to be answered.
            ticket = queue.pop() if queue[0].stale_at < self._loop.time() else queue.popleft()
            if (on_admission := ticket.on_admission) is None:
                continue
            ticket.on_admission = None
            self._busy += 1
            if self._idle:
                self._idle -= 1
            else:
                self._count_handshake(ticket)
            on_admission()
