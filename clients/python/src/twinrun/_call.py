"""Decides where a request goes, when it is sent again, and when to give up. It does no I/O."""

import random
import re
import time
from collections.abc import Sequence
from typing import Generic

import httpx

from . import _digests
from ._errors import Unavailable
from ._operations import Answer, Operation, T

# How long a keeper may hold a request. A resend joins an invocation that is still running.
WAIT_S = 3.0
# A keeper that is this late with its answer is taken to be paused or cut off.
GRACE_S = 2.0
FIRST_BACKOFF_S = 0.05
LONGEST_BACKOFF_S = 2.0


class Keepers:
    """The keepers' URLs, and the one that a client's calls use until it fails."""

    def __init__(self, urls: str | Sequence[str], token: str) -> None:
        self._urls = list({url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)})
        if not self._urls or not all(re.match("https?://.", url) for url in self._urls):
            raise ValueError("give one or more keepers' URLs, such as 'https://keeper-0:7480'")
        # The HTTP library would quote a malformed token in its error.
        if not re.fullmatch("[!-~]+", token.strip()):
            raise ValueError("the token is empty, or has characters that no token has")
        self.authorization = f"Bearer {token.strip()}"
        random.shuffle(self._urls)
        self.current = self._urls[0]

    def leave(self, url: str) -> None:
        """Calls that fail together move on by one keeper in all, and not by one each."""
        if self.current == url:
            self.current = self._urls[(self._urls.index(url) + 1) % len(self._urls)]


class Call(Generic[T]):
    """One operation's attempts. Send `request()` and `record` the outcome, until it is done."""

    def __init__(self, operation: Operation[T], keepers: Keepers, timeout: float) -> None:
        self._operation = operation
        self._keepers = keepers
        self._deadline = time.monotonic() + timeout
        self._digests = _digests.request_headers(
            operation.method, operation.target, operation.key, operation.body
        )
        self._url = keepers.current
        self._backoff = FIRST_BACKOFF_S
        self._may_have_run = False
        self._answer: Answer | None = None
        self._failure = ""

    def request(self) -> httpx.Request:
        operation, self._url = self._operation, self._keepers.current
        wait = max(0.0, min(WAIT_S, self._deadline - time.monotonic()))
        headers = {
            **self._digests,
            "authorization": self._keepers.authorization,
            "content-type": "application/json",
            **({"prefer": f"wait={wait:.3f}"} if operation.waits else {}),
            **({} if operation.key is None else {"idempotency-key": operation.key}),
        }
        return httpx.Request(
            operation.method,
            self._url + operation.target,
            headers=httpx.Headers(headers, encoding="utf-8"),
            content=operation.body,
            # Waiting for a free connection is no fault of the keeper's, so it has no limit.
            extensions={"timeout": httpx.Timeout(wait + GRACE_S, pool=None).as_dict()},
        )

    def record(self, outcome: httpx.Response | httpx.RequestError) -> float | None:
        """Returns the pause before the next attempt, or `None` if there is to be none."""
        if isinstance(outcome, httpx.RequestError):
            self._may_have_run |= not isinstance(outcome, httpx.ConnectError | httpx.ConnectTimeout)
            return self._fail_over(f"{type(outcome).__name__}: {outcome}")
        if not _digests.is_answer_to(outcome, self._digests):
            self._may_have_run = True
            return self._fail_over(f"its answer ({outcome.status_code}) failed the digest check")
        answer: Answer = outcome.json()
        if outcome.status_code in (429, 503):
            self._may_have_run |= outcome.status_code == 503
            return self._fail_over(answer["detail"], float(outcome.headers.get("retry-after", 0)))
        if outcome.status_code in (401, 403) and self._may_have_run:
            # This says nothing of the earlier attempt, so `Refused` would be a false promise.
            self._failure = f"{self._url}: {answer['detail']}"
            return None
        if self._answer is None or outcome.is_success:
            self._answer = answer
        return self._pause() if answer.get("sends") == "pending" else None

    def result(self) -> T:
        if self._answer is None:
            raise Unavailable(f"the outcome is unknown; the last attempt was at {self._failure}")
        return self._operation.decode(self._answer)

    def _fail_over(self, why: str, least_pause: float = 0.0) -> float | None:
        self._failure = f"{self._url}: {why}"
        self._keepers.leave(self._url)
        return self._pause(least_pause)

    def _pause(self, least: float = 0.0) -> float | None:
        pause = least + random.uniform(0, self._backoff)
        self._backoff = min(2 * self._backoff, LONGEST_BACKOFF_S)
        return pause if time.monotonic() + pause < self._deadline else None
