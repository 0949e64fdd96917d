"""Gathers the attempts for one keeper into batches.

A request keeps its connection until its slowest call has ended. No call ever waits for one of those
connections. Instead the requests are spaced out as more are open, which bounds their number and
makes each carry more calls. With no request open, a call leaves at once.
"""

import asyncio
import contextlib
from collections import deque
from time import monotonic

from ._attempt import Attempt
from ._keeper import Keeper
from ._pool import Pool, Withdrawn
from ._request import Request

GAP_PER_OPEN_REQUEST_S = 0.001
# A keeper holds a request for 3 s at most, so this leaves under 400 open.
LONGEST_GAP_S = 0.008
BATCH_BYTES = 64 << 10
# A keeper's limit. A body that is far over it would have its whole batch refused.
BODY_BYTES = 256 << 10
# What a call adds to a batch besides its target and its body, roughly.
LINE_BYTES = 100
# Calls stay here while a slow link still carries this much, so that their hedges cost it nothing.
UNRECEIVED_BYTES = 256 << 10
# A larger call goes as a batch even if it is alone, as a keeper confirms only a batch's receipt.
PLAIN_BYTES = 16 << 10


class Outbox:
    def __init__(self, pool: Pool, keeper: Keeper) -> None:
        self._pool, self._keeper = pool, keeper
        self._queue: deque[tuple[Attempt, int]] = deque()
        """Each attempt has its size."""
        self._queued_bytes = self._unreceived_bytes = self._open_requests = 0
        self._sent_at = 0.0
        self._flush_handle: asyncio.Handle | None = None

    def add(self, attempt: Attempt) -> None:
        operation = attempt.operation
        if not operation.is_batchable or len(operation.body) > BODY_BYTES:
            return self._pool.start(self._send([attempt], batch_bytes=0))
        size = LINE_BYTES + len(operation.target) + len(operation.body)
        self._queue.append((attempt, size))
        self._queued_bytes += size
        if self._flush_handle is None:
            self._flush_soon()

    def close(self) -> None:
        self._queue.clear()

    def _flush_soon(self) -> None:
        """The tasks that are ready now may add their calls first."""
        if self._flush_handle is not None:
            self._flush_handle.cancel()
        self._flush_handle = self._pool.loop.call_soon(self._flush) if self._queue else None

    def _flush(self) -> None:
        self._flush_handle = None
        while self._queue and self._unreceived_bytes < UNRECEIVED_BYTES:
            gap = min(self._open_requests * GAP_PER_OPEN_REQUEST_S, LONGEST_GAP_S)
            left = self._sent_at + gap - monotonic()
            if left > 0 and self._queued_bytes < BATCH_BYTES:
                self._flush_handle = self._pool.loop.call_later(left, self._flush)
                return
            attempts, size = self._take_batch()
            if attempts:
                batch_bytes = size if len(attempts) > 1 or size > PLAIN_BYTES else 0
                self._open_requests += 1
                self._unreceived_bytes += batch_bytes
                self._sent_at = monotonic()
                self._pool.start(self._send_counted(attempts, batch_bytes))

    def _take_batch(self) -> tuple[list[Attempt], int]:
        """Oldest first, and newest first while the oldest is late (adaptive LIFO).

        Under lasting overload, each call would otherwise leave just in time to miss its deadline.
        """
        oldest = None
        while self._queue and (oldest := self._queue[0][0].owner) is None:
            self._queued_bytes -= self._queue.popleft()[1]
        take = self._queue.pop if oldest and oldest.is_late() else self._queue.popleft
        attempts, total = [], 0
        while self._queue and total < BATCH_BYTES:
            attempt, size = take()
            self._queued_bytes -= size
            if attempt.owner is not None:
                attempts.append(attempt)
                total += size
        return attempts, total

    async def _send_counted(self, attempts: list[Attempt], batch_bytes: int) -> None:
        try:
            await self._send(attempts, batch_bytes)
        finally:
            self._open_requests -= 1
            self._flush_soon()

    async def _send(self, attempts: list[Attempt], batch_bytes: int) -> None:
        """`batch_bytes` is 0 for one attempt that goes as a plain request."""
        is_batch = batch_bytes > 0

        def note_receipt() -> None:
            nonlocal batch_bytes
            self._unreceived_bytes -= batch_bytes
            batch_bytes = 0
            if self._flush_handle is None:
                self._flush_soon()

        try:
            while attempts := _departing(attempts):
                with contextlib.suppress(Withdrawn):
                    request = Request(self._pool, self._keeper, attempts, is_batch)
                    return await request.run(note_receipt)
        finally:
            note_receipt()


def _departing(attempts: list[Attempt]) -> list[Attempt]:
    """Those that are still wanted, each with its wait."""
    wanted, now = [], monotonic()
    for attempt in attempts:
        if attempt.owner is not None:
            attempt.wait = attempt.owner.note_departure(attempt, now)
            wanted.append(attempt)
    return wanted
