"""Decides when an attempt may use a connection to a keeper, or open one.

A TLS handshake costs the client as much as many calls. If each call that waits opened a connection,
the handshakes would make more calls wait. So attempts queue here, where they cost nothing, and few
connections are opened at a time. aiohttp holds the connections, and this only counts them.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass

from ._shares import Shares

CONNECTIONS_PER_KEEPER = 512
HANDSHAKES_PER_KEEPER = 16
# A slower handshake makes way for another, as a load balancer may have given it to a paused keeper.
HANDSHAKE_S = 0.5


@dataclass(eq=False, slots=True)
class Ticket:
    """An attempt's place in the queue, and then its right to one connection."""

    connections: "Connections"
    kind: str
    stale_at: float
    """When half of its call's time has gone."""
    on_admission: Callable[[], None] | None
    """`None` once it has left the queue."""
    arrival: int = 0
    is_withdrawn: bool = False
    handshake: asyncio.TimerHandle | None = None

    def withdraw(self) -> None:
        """The request is not written after this, if it has not been yet."""
        self.on_admission, self.is_withdrawn = None, True


class Connections:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queues: dict[str, deque[Ticket]] = defaultdict(deque)
        """By the kind of call. None is empty."""
        self._busy = Shares(CONNECTIONS_PER_KEEPER)
        self._idle = self._handshakes = self._arrivals = 0

    @property
    def has_backlog(self) -> bool:
        return bool(self._queues)

    def enqueue(self, ticket: Ticket) -> None:
        ticket.arrival = self._arrivals = self._arrivals + 1
        self._queues[ticket.kind].append(ticket)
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
        self._busy.give_back(ticket.kind)
        self._idle += is_reusable
        self.end_handshake(ticket)
        self._admit()

    def close(self) -> None:
        self._queues.clear()

    def _count_handshake(self, ticket: Ticket) -> None:
        if ticket.handshake is None:
            ticket.handshake = self._loop.call_later(HANDSHAKE_S, self.end_handshake, ticket)
            self._handshakes += 1

    def _admit(self) -> None:
        while self._queues:
            kind = self._busy.next_of(self._queues, lambda it: self._queues[it][0].arrival)
            queue = self._queues[kind]
            if queue[0].on_admission is None:
                while queue and queue[0].on_admission is None:
                    queue.popleft()
                if not queue:
                    del self._queues[kind]
                continue
            can_connect = self._idle or self._handshakes < HANDSHAKES_PER_KEEPER
            if not (can_connect and self._busy.has_room_for(kind)):
                return
            # Under overload, the oldest calls would all be sent too late to be answered.
            ticket = queue.pop() if queue[0].stale_at < self._loop.time() else queue.popleft()
            if not queue:
                del self._queues[kind]
            if (on_admission := ticket.on_admission) is None:
                continue
            ticket.on_admission = None
            self._busy.take(kind)
            if self._idle:
                self._idle -= 1
            else:
                self._count_handshake(ticket)
            on_admission()
