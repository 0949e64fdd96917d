"""Sends one request to one keeper, and says what came of it."""

import asyncio
import math
import socket
from collections.abc import Callable
from dataclasses import dataclass

import aiohttp
from yarl import URL

from . import _digests
from ._connections import Ticket
from ._keepers import Keeper
from ._operations import Answer, Operation
from ._pool import Pool, Withdrawn, current_ticket

# What a web server that is no keeper answers to the API's paths.
STRANGERS_STATUSES = (301, 302, 303, 307, 308, 404, 405, 501)
# An attempt that is this late with its next byte is given up.
GRACE_S = 2.0


@dataclass(frozen=True, slots=True)
class Failure:
    """An attempt that another keeper, or a later one, may do better at."""

    why: str
    may_have_run: bool
    least_pause: float = 0.0
    is_wrong_url: bool = False
    """Whether the URL leads to no keeper that the client trusts, which no resend will change."""


NO_ANSWER = Failure("no answer in time", may_have_run=True)


class Attempt:
    """It queues for a connection, and its owner calls `start` once it has been admitted."""

    def __init__(
        self,
        keeper: Keeper,
        pool: Pool,
        kind: str,
        stale_at: float,
        on_admission: Callable[["Attempt"], None],
    ) -> None:
        self.keeper, self._pool = keeper, pool
        self.due_at = math.inf
        """When the next byte of the answer is due, by the event loop's clock."""
        self._ticket = Ticket(
            pool.connections[keeper.url], kind, stale_at, lambda: on_admission(self)
        )
        self._task: asyncio.Task[None] | None = None
        self._expiry: asyncio.TimerHandle | None = None
        self._is_reusable = False

    @property
    def is_queued(self) -> bool:
        return self._task is None

    def enqueue(self) -> None:
        self._ticket.connections.enqueue(self._ticket)

    def start(
        self,
        operation: Operation[object],
        wait: float,
        on_end: Callable[["Attempt", Answer | Failure], None],
    ) -> None:
        """The keeper may hold the request for `wait` seconds."""
        self.due_at = self._pool.loop.time() + wait
        self._on_end = on_end
        self._task = self._pool.loop.create_task(self._run(operation, wait))
        self._task.add_done_callback(self._note_cancellation)
        self._pool.tasks.add(self._task)

    def withdraw(self) -> None:
        """`on_end` is not called after this, and a request that is not written yet never is.

        One that is under way may finish, as ending it would cost its connection.
        """
        self._ticket.withdraw()
        if self._task is not None:
            self._expiry = self._pool.loop.call_at(self.due_at + GRACE_S, self._task.cancel)

    async def _run(self, operation: Operation[object], wait: float) -> None:
        current_ticket.set(self._ticket)
        outcome: Answer | Failure = NO_ANSWER
        try:
            outcome = await self._send(operation, wait)
        except Withdrawn:
            self._is_reusable = True
        except Exception as error:
            # Whatever it is, it says nothing of the call's other attempts.
            outcome = _broken(error)
        self._finish(outcome)

    def _note_cancellation(self, task: asyncio.Task[None]) -> None:
        if task.cancelled():
            self._finish(NO_ANSWER)

    def _finish(self, outcome: Answer | Failure) -> None:
        if self._task is not None:
            self._task.remove_done_callback(self._note_cancellation)
            self._pool.tasks.discard(self._task)
        if self._expiry is not None:
            self._expiry.cancel()
        # The call hears first, so that the connection does not go to a hedge that it would drop.
        try:
            if not self._ticket.is_withdrawn:
                self._on_end(self, outcome)
        finally:
            self._ticket.connections.release(self._ticket, self._is_reusable)

    async def _send(self, operation: Operation[object], wait: float) -> Answer | Failure:
        pool = self._pool
        headers = _digests.request_headers(operation, pool.nonce())
        if operation.waits:
            headers["prefer"] = f"wait={wait:.3f}"
        if operation.key is not None:
            headers["idempotency-key"] = operation.key
        if operation.key_padding is not None:
            headers["twinrun-key-padding"] = operation.key_padding
        url, pieces = URL(self.keeper.url + operation.target, encoded=True), []
        async with pool.session.request(
            operation.method,
            url,
            headers=headers,
            data=operation.body or None,
            allow_redirects=False,
        ) as response:
            while not response.content.at_eof():
                pieces.append(await response.content.readany())
                self.due_at = self.keeper.heard_at = pool.loop.time()
        self._is_reusable = response.headers.get("connection") != "close"
        status, body = response.status, b"".join(pieces)
        if not _digests.is_answer_to(headers, status, response.headers, body):
            # Any answer but a keeper's own may be a proxy's error page, after a write that ran.
            as_got = _digests.with_prefix(headers, operation, URL(self.keeper.url).raw_path)
            is_keepers = _digests.is_answer_to(as_got, status, response.headers, body)
            return _unbound(self.keeper, response, not (operation.is_read or is_keepers))
        self.keeper.has_answered = True
        answer = Answer(body.decode())
        if status in (408, 429, 503):
            pause = response.headers.get("retry-after", "")
            return Failure(answer["detail"], status == 503, int(pause) if pause.isdecimal() else 0)
        return answer


def _broken(error: Exception) -> Failure:
    is_unsent = isinstance(error, aiohttp.ClientConnectorError)
    is_wrong_url = isinstance(error, aiohttp.ClientSSLError) or (
        isinstance(error, aiohttp.ClientConnectorDNSError) and error.errno == socket.EAI_NONAME
    )
    return Failure(f"{type(error).__name__}: {error}", not is_unsent, is_wrong_url=is_wrong_url)


def _unbound(keeper: Keeper, response: aiohttp.ClientResponse, may_have_run: bool) -> Failure:
    # A keeper binds its 404 to the path that it got, which is another one if the URL has a path.
    is_stranger = "twinrun-answer-digest" not in response.headers or URL(keeper.url).path != "/"
    if is_stranger and response.status in STRANGERS_STATUSES:
        why = f"its answer ({response.status}) is not from Twinrun's API"
        return Failure(why, may_have_run, is_wrong_url=not keeper.has_answered)
    return Failure(f"its answer ({response.status}) failed the digest check", may_have_run=True)
