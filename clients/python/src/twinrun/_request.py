"""Sends attempts to a keeper in one request, and tells each what came of it."""

import asyncio
import socket
from collections.abc import Callable
from time import monotonic

import aiohttp
from yarl import URL

from . import _batch, _digests
from ._attempt import NO_ANSWER, Attempt, Failure
from ._keeper import Keeper
from ._operations import Answer, Operation
from ._pool import Broken, Pool, Withdrawn, is_still_wanted

# What a web server that is no keeper answers to the API's paths.
STRANGERS_STATUSES = (301, 302, 303, 307, 308, 404, 405, 501)
# A request that is silent for this long, beyond the wait that was asked for, is given up.
OVERDUE_S = 2.0
# One that nobody waits for has this long to finish, as ending it would cost its connection.
GRACE_S = 2.0
RECHECK_S = 0.02
# A keeper's `Retry-After`, which the lines of a batch do not repeat.
RETRY_AFTER_S = 1.0


class Request:
    def __init__(self, pool: Pool, keeper: Keeper, attempts: list[Attempt], is_batch: bool) -> None:
        self._pool, self._keeper, self._attempts, self._is_batch = pool, keeper, attempts, is_batch
        self._wait = max([attempt.wait or 0 for attempt in attempts])
        self._sent_at = self._heard_at = monotonic()
        self._watch: asyncio.TimerHandle | None = None

    async def run(self, on_receipt: Callable[[], None]) -> None:
        """Ends every attempt, unless it raises `Withdrawn`. Then nothing has been written."""
        unanswered: Answer | Failure = NO_ANSWER
        is_still_wanted.set(lambda: all([attempt.owner for attempt in self._attempts]))
        self._end_if_overdue(asyncio.current_task())
        try:
            unanswered = await self._exchange(on_receipt)
        except Withdrawn:
            self._attempts = []
            raise
        except Exception as error:
            # Whatever it is, it says nothing of the calls' other attempts.
            unanswered = _broken(error)
        finally:
            if self._watch is not None:
                self._watch.cancel()
            for attempt in self._attempts:
                if attempt.owner is not None:
                    attempt.end(unanswered)

    def _end_if_overdue(self, task: asyncio.Task[object] | None) -> None:
        now = monotonic()
        grace = self._sent_at + self._wait + GRACE_S - now
        is_overdue = now > self._heard_at + self._wait + OVERDUE_S
        if not is_overdue and (grace > 0 or any(attempt.owner for attempt in self._attempts)):
            later = self._pool.loop.call_later
            self._watch = later(max(grace, RECHECK_S), self._end_if_overdue, task)
        elif task is not None:
            task.cancel()

    async def _exchange(self, on_receipt: Callable[[], None]) -> Answer | Failure:
        """Gives the outcome of the attempts that have had no line of their own."""
        operation = self._attempts[0].operation
        if self._is_batch:
            operation = _batch.operation(self._attempts, self._wait)
        headers = _digests.request_headers(operation, self._pool.nonce())
        if self._is_batch:
            headers["content-type"] = "application/jsonl"
        if operation.traceparent is not None:
            headers["traceparent"] = operation.traceparent
        if operation.waits:
            headers["prefer"] = f"wait={self._wait:.3f}"
        async with self._pool.session.request(
            operation.method,
            URL(self._keeper.url + operation.target, encoded=True),
            headers=headers,
            data=operation.body or None,
            allow_redirects=False,
        ) as response:
            on_receipt()
            if self._is_batch and response.status == 200:
                return await self._read_lines(response, headers["twinrun-request-digest"].encode())
            pieces = []
            while piece := await self._read(response):
                pieces.append(piece)
        return self._judge(operation, headers, response, b"".join(pieces))

    async def _read(self, response: aiohttp.ClientResponse) -> bytes:
        if piece := await response.content.readany():
            self._heard_at = self._keeper.heard_at = monotonic()
        return piece

    async def _read_lines(self, response: aiohttp.ClientResponse, digest: bytes) -> Failure:
        rest = b""
        while piece := await self._read(response):
            *lines, rest = (rest + piece).split(b"\n")
            for line in lines:
                if (parts := _batch.read_line(digest, line)) is None:
                    return _unbound(self._keeper, response, may_have_run=True)
                index, status, body = parts
                self._keeper.has_answered = True
                self._attempts[index].end(_outcome(status, body))
        return Failure("its answer to a batch was cut short", may_have_run=True)

    def _judge(
        self,
        operation: Operation[object],
        sent: dict[str, str],
        response: aiohttp.ClientResponse,
        body: bytes,
    ) -> Answer | Failure:
        status = response.status
        if not _digests.is_answer_to(sent, status, response.headers, body):
            # Any answer but a keeper's own may be a proxy's error page, after a write that ran.
            as_got = _digests.with_prefix(sent, operation, URL(self._keeper.url).raw_path)
            is_keepers = _digests.is_answer_to(as_got, status, response.headers, body)
            return _unbound(self._keeper, response, not (operation.is_read or is_keepers))
        self._keeper.has_answered = True
        outcome = _outcome(status, body)
        # Only a refusal of the token holds for each call. A 404 must not pass for a missing entity.
        if self._is_batch and isinstance(outcome, Answer) and status not in (401, 403):
            return Failure(f"it refused a batch: {outcome['detail']}", may_have_run=False)
        return outcome


def _outcome(status: int, body: bytes) -> Answer | Failure:
    answer = Answer(body.decode())
    if status in (408, 429, 503):
        return Failure(answer["detail"], status == 503, 0 if status == 408 else RETRY_AFTER_S)
    return answer


def _broken(error: BaseException) -> Failure:
    if isinstance(error, Broken) and error.__cause__ is not None:
        error = error.__cause__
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
