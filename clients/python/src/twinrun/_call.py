"""Decides where a request goes, when it is sent again, and when to give up."""

import asyncio
import math
import random
from collections.abc import Callable
from time import monotonic
from typing import Generic

from ._attempt import GRACE_S, NO_ANSWER, Attempt, Failure
from ._errors import Misconfigured, Unavailable
from ._keepers import Keeper, Keepers
from ._operations import Answer, Operation, T

# How long a keeper may hold a request. A resend joins an invocation that is still running.
WAIT_S = 3.0
# A keeper that has sent nothing to any call for this long may be paused, so another is asked too.
SILENCE_S = 0.2
# One that answers other calls gets longer, as hedging would add to the load of a busy cluster.
LATEST_HEDGE_S = 2.0
FIRST_BACKOFF_S = 0.05
LONGEST_BACKOFF_S = 2.0
# The problems that hold for a key whatever other attempts do. Any other speaks for one attempt.
FINAL_CODES = (
    "bounced",
    "cancelled",
    "declined",
    "diverged",
    "handler_failed",
    "key_expired",
    "key_reused",
)


class Call(Generic[T]):
    """One operation's attempts, of which several may be open at once. The first answer counts.

    Call `start` on an event loop. Once `on_end` has been called, any thread may take the `result`.
    `stop`, on the same loop, ends the call early.
    """

    def __init__(
        self, operation: Operation[T], keepers: Keepers, timeout: float, on_end: Callable[[], None]
    ) -> None:
        if not 0 < timeout < math.inf:
            raise ValueError(f"a timeout is a positive number of seconds, and not {timeout!r}")
        self._operation, self._keepers, self._on_end = operation, keepers, on_end
        self._timeout, self._made_at = timeout, monotonic()
        self._silence = min(SILENCE_S, timeout / 4)
        self._latest_hedge = min(LATEST_HEDGE_S, timeout / 2)
        self._open: list[Attempt] = []
        self._timer: asyncio.TimerHandle | None = None
        self._backoff = FIRST_BACKOFF_S
        self._may_have_run = 0
        """How many attempts may have started the operation."""
        self._failures: dict[Keeper, Failure] = {}
        self._answer: Answer | None = None

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._deadline = self._loop.time() + self._timeout - (monotonic() - self._made_at)
        self._stale_at = self._deadline - self._timeout / 2
        self._lobby = self._keepers.pool(self._loop).lobby
        if self._lobby.is_too_slow_for(self._operation.kind, self._timeout):
            # A caller that repeats at once must leave the client time for other calls. To keep
            # every caller waiting would give the garbage collector most of that time.
            if self._lobby.turn_away(asyncio.current_task()):
                self._wake(self._loop.time() + FIRST_BACKOFF_S, self._end)
            else:
                self._end()
        elif self._lobby.enter(self, self._operation.kind, self._stale_at, self._send_first):
            self._send_first()
        else:
            self._wake(self._deadline, self._end)

    def stop(self) -> None:
        self._lobby.leave(self, self._operation.kind)
        if self._timer is not None:
            self._timer.cancel()
        while self._open:
            self._open.pop().withdraw()

    def result(self) -> T:
        if self._answer is not None:
            return self._operation.decode(self._answer)
        causes = "; ".join(f"{keeper.url}: {it.why}" for keeper, it in self._failures.items())
        causes = causes or "too many other calls waited for a connection"
        if self._has_only_wrong_urls() and not self._may_have_run:
            raise Misconfigured(f"no URL leads to a keeper that is trusted: {causes}")
        outcome = "the outcome is unknown" if self._may_have_run else "this call started nothing"
        raise Unavailable(f"{outcome}: {causes}")

    def _send_first(self) -> None:
        self._first = self._next = self._keepers.current
        self._send()

    def _send(self) -> None:
        now = self._loop.time()
        if now >= self._deadline:
            return self._end()
        keeper = self._free_keeper() if self._open else self._next
        if keeper is None:
            return self._make_room()
        self._may_have_run += 1
        self._next = self._keepers.after(keeper)
        pool = self._keepers.pool(self._loop)
        attempt = Attempt(keeper, pool, self._operation.kind, self._stale_at, self._begin)
        self._open.append(attempt)
        attempt.enqueue()
        if attempt.is_queued:
            self._hedge_from_queue(keeper, queued_at=now)

    def _begin(self, attempt: Attempt) -> None:
        self._lobby.leave(self, self._operation.kind)
        # Of the attempts that queue together, only the first to get a connection is sent.
        for other in [it for it in self._open if it.is_queued and it is not attempt]:
            self._open.remove(other)
            other.withdraw()
            self._may_have_run -= 1
        # The keeper's wait ends before the deadline, so that it can still say what it knows. A
        # poll leaves time for polls of other keepers.
        now, is_poll = self._loop.time(), self._operation.is_poll
        wait = min(WAIT_S, max(self._deadline - now, 0) * (0.3 if is_poll else 0.9))
        attempt.start(self._operation, wait, self._note)
        due_at = now + wait if is_poll else now
        self._wake(due_at + self._silence, lambda: self._hedge_later(attempt.keeper, due_at))

    def _free_keeper(self) -> Keeper | None:
        keeper = self._next
        for _ in self._keepers.all:
            if all(attempt.keeper is not keeper for attempt in self._open):
                return keeper
            keeper = self._keepers.after(keeper)
        # A lone URL may be a load balancer, which gives a second connection to another keeper.
        return keeper if len(self._open) == 1 else None

    def _make_room(self) -> None:
        latest = min(self._open, key=lambda attempt: attempt.due_at)
        if self._loop.time() < latest.due_at + GRACE_S:
            return self._wake(latest.due_at + GRACE_S, self._send)
        self._open.remove(latest)
        latest.withdraw()
        self._failures[latest.keeper] = NO_ANSWER
        self._send()

    def _hedge_from_queue(self, keeper: Keeper, queued_at: float) -> None:
        """Time in the client's own queue is no reason to pass a keeper that answers other calls."""
        now, at = self._loop.time(), max(queued_at, keeper.heard_at) + self._silence
        if at <= now:
            return self._send()
        # The checks grow rarer, or those of a long queue would take all the client's time.
        at = max(at, now + min(now - queued_at, self._latest_hedge))
        self._wake(at, lambda: self._hedge_from_queue(keeper, queued_at))

    def _hedge_later(self, keeper: Keeper, due_at: float) -> None:
        # While calls queue for connections, hedges of slow calls would only make more calls slow.
        has_backlog = self._keepers.pool(self._loop).connections[keeper.url].has_backlog
        latest = due_at + (WAIT_S + GRACE_S if has_backlog else self._latest_hedge)
        at = min(max(due_at, keeper.heard_at) + self._silence, latest)
        if at <= self._loop.time():
            self._send()
        else:
            self._wake(at, lambda: self._hedge_later(keeper, due_at))

    def _note(self, attempt: Attempt, outcome: Answer | Failure) -> None:
        self._open.remove(attempt)
        keeper = attempt.keeper
        if isinstance(outcome, Failure):
            self._note_failure(keeper, outcome)
        elif self._operation.is_read or outcome.get("code") in (None, *FINAL_CODES):
            self._note_answer(keeper, outcome)
        else:
            self._note_refusal(keeper, outcome)

    def _note_answer(self, keeper: Keeper, answer: Answer) -> None:
        self._keepers.move(self._first, keeper)
        # Once the invocation is known to have committed, no other problem can be its outcome.
        if self._answer is None or answer.get("code") in (None, "bounced"):
            self._answer = answer
        if answer.get("sends") == "pending":
            self._next = keeper
            self._send_later(0)
        else:
            self._end()

    def _note_failure(self, keeper: Keeper, failure: Failure) -> None:
        self._failures[keeper] = failure
        self._may_have_run -= not failure.may_have_run
        self._keepers.move(keeper, self._keepers.after(keeper))
        if self._has_only_wrong_urls() and not self._open:
            self._end()
        elif failure.may_have_run and len(self._failures) < len(self._keepers.all):
            # A 503 may be the trouble of this keeper alone, so the others are asked at once.
            self._send_later(0)
        else:
            self._send_later(failure.least_pause)

    def _note_refusal(self, keeper: Keeper, problem: Answer) -> None:
        """A refusal says nothing of other attempts, so `Refused` could be a false promise."""
        self._failures[keeper] = Failure(problem["detail"], may_have_run=False)
        self._may_have_run -= 1
        if self._answer is None and not self._may_have_run:
            self._answer = problem
        elif self._open:
            return self._wake(self._deadline, self._end)
        self._end()

    def _has_only_wrong_urls(self) -> bool:
        return sum(it.is_wrong_url for it in self._failures.values()) == len(self._keepers.all)

    def _send_later(self, least_pause: float) -> None:
        earliest, latest = self._loop.time() + least_pause, self._deadline - self._silence
        pause = random.uniform(0, self._backoff)
        self._backoff = min(2 * self._backoff, LONGEST_BACKOFF_S)
        if earliest < latest:
            self._wake(min(earliest + pause, latest), self._send)
        elif self._open:
            self._wake(self._deadline, self._end)
        else:
            self._end()

    def _wake(self, at: float, action: Callable[[], None]) -> None:
        """The call has one timer, which never goes past the deadline."""
        if self._timer is not None:
            self._timer.cancel()
        if at >= self._deadline:
            at, action = self._deadline, self._end
        self._timer = self._loop.call_at(at, action)

    def _end(self) -> None:
        for attempt in self._open:
            self._failures.setdefault(attempt.keeper, NO_ANSWER)
        self.stop()
        self._on_end()
