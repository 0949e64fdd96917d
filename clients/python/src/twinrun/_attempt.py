"""Sends one request to one keeper, and says what came of it."""

import json
import socket
from dataclasses import dataclass

import aiohttp
from yarl import URL

from . import _digests
from ._keepers import Keeper
from ._operations import Answer, Operation
from ._pool import Pool

# What a web server that is no keeper answers to the API's paths.
STRANGERS_STATUSES = (301, 302, 303, 307, 308, 404, 405, 501)


@dataclass(frozen=True, slots=True)
class Failure:
    """An attempt that another keeper, or a later one, may do better at."""

    why: str
    may_have_run: bool
    least_pause: float = 0.0
    is_wrong_url: bool = False
    """Whether the URL leads to no keeper that the client trusts, which no resend will change."""


@dataclass(eq=False, slots=True)
class Attempt:
    keeper: Keeper
    wait: float
    """How long the keeper may hold the request."""
    due_at: float
    """When the next byte of the answer is due, by the event loop's clock."""

    async def send(self, operation: Operation[object], pool: Pool) -> Answer | Failure:
        headers = _digests.request_headers(operation, pool.nonce())
        if operation.waits:
            headers["prefer"] = f"wait={self.wait:.3f}"
        if operation.key is not None:
            headers["idempotency-key"] = operation.key
        url, pieces = URL(self.keeper.url + operation.target, encoded=True), []
        try:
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
        except (aiohttp.ClientError, aiohttp.http.HttpProcessingError, OSError) as error:
            return _broken(error)
        status, body = response.status, b"".join(pieces)
        if not _digests.is_answer_to(headers, status, response.headers, body):
            return _unbound(self.keeper, response, operation.is_read)
        self.keeper.has_answered = True
        answer: Answer = json.loads(body.decode())
        if status in (429, 503):
            pause = response.headers.get("retry-after", "")
            return Failure(answer["detail"], status == 503, int(pause) if pause.isdecimal() else 0)
        return answer


def _broken(error: Exception) -> Failure:
    is_unsent = isinstance(error, aiohttp.ClientConnectorError)
    is_wrong_url = isinstance(error, aiohttp.ClientSSLError) or (
        isinstance(error, aiohttp.ClientConnectorDNSError) and error.errno == socket.EAI_NONAME
    )
    return Failure(f"{type(error).__name__}: {error}", not is_unsent, is_wrong_url=is_wrong_url)


def _unbound(keeper: Keeper, response: aiohttp.ClientResponse, is_read: bool) -> Failure:
    # A keeper binds its 404 to the path that it got, which is another one if the URL has a path.
    is_stranger = "twinrun-answer-digest" not in response.headers or URL(keeper.url).path != "/"
    if is_stranger and response.status in STRANGERS_STATUSES:
        why = f"its answer ({response.status}) is not from Twinrun's API"
        # It may be a proxy's error page, for a keeper that died while it ran the request.
        return Failure(why, may_have_run=not is_read, is_wrong_url=not keeper.has_answered)
    return Failure(f"its answer ({response.status}) failed the digest check", may_have_run=True)
