"""Decides where a request goes, when it is sent again, and when to give up."""

import asyncio
import math
import random
from collections.abc import Callable
from time import monotonic
from typing import Generic

from ._attempt import NO_ANSWER, NOT_SENT, Attempt, Failure
from ._errors import Misconfigured, Unavailable
from ._keeper import Keeper
from ._keepers import Keepers
from ._operations import Answer, Operation, T
from ._timers import TICK_S, Tick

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
    "entity_deleted",
    "handler_failed",
    "key_expired",
    "key_reused",
    "reply_erased",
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
        # A timer may run a tick late.
        self._timeout, self._deadline = timeout, monotonic() + max(timeout - TICK_S, timeout / 2)
        self._silence = min(SILENCE_S, timeout / 4)
        self._open: list[Attempt] = []
        self._tick: Tick | None = None
        self._backoff = FIRST_BACKOFF_S
        self._may_have_run = 0
        """How many attempts may have started the operation."""
        self._failures: dict[Keeper, Failure] = {}
        self._answer: Answer | None = None

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._first = self._next = self._keepers.current
        self._send()

    def stop(self) -> None:
        if self._tick is not None:
            self._tick.pop(self, None)
        while self._open:
            self._open.pop().owner = None

    def result(self) -> T:
        if self._answer is not None:
            return self._operation.decode(self._answer)
        causes = "; ".join(f"{keeper.url}: {it.why}" for keeper, it in self._failures.items())
        causes = causes or "its time was up before it could be sent"
        if self._has_only_wrong_urls() and not self._may_have_run:
            raise Misconfigured(f"no URL leads to a keeper that is trusted: {causes}")
        outcome = "the outcome is unknown" if self._may_have_run else "this call started nothing"
        raise Unavailable(f"{outcome}: {causes}")

    def is_late(self) -> bool:
        return self._deadline - monotonic() < self._timeout / 2

    def note_departure(self, attempt: Attempt, now: float) -> float:
        # The keeper's wait ends before the deadline, so that it can still say what it knows. A
        # poll leaves time for polls of other keepers.
        is_poll = self._operation.is_poll
        wait = min(WAIT_S, max(self._deadline - now, 0) * (0.3 if is_poll else 0.9))
        attempt.since = now + wait if is_poll else now
        if len(self._open) > 1:
            # Of the attempts that wait in outboxes together, only the first to leave is sent.
            for other in [it for it in self._open if it.wait is None and it is not attempt]:
                self._open.remove(other)
                other.owner = None
                self._may_have_run -= 1
            self._wake(attempt.since + self._silence, self._hedge)
        return wait

    def note_outcome(self, attempt: Attempt, outcome: Answer | Failure) -> None:
        self._open.remove(attempt)
        keeper = attempt.keeper
        if isinstance(outcome, Failure):
            self._note_failure(keeper, outcome)
        elif "code" not in outcome or self._operation.is_read or outcome["code"] in FINAL_CODES:
            self._note_answer(keeper, outcome)
        else:
            self._note_refusal(keeper, outcome)

    def _send(self) -> None:
        now = monotonic()
        if now >= self._deadline:
            return self._end()
        self._timers = self._keepers.pool(self._loop).timers
        keeper = self._free_keeper() if self._open else self._next
        if keeper is None:
            return self._wake(self._deadline, self._end)
        self._may_have_run += 1
        self._next = self._keepers.after(keeper)
        attempt = Attempt(self, self._operation, keeper, now)
        self._open.append(attempt)
        self._keepers.outboxes[keeper].add(attempt)
        self._wake(now + self._silence, self._hedge)

    def _free_keeper(self) -> Keeper | None:
        keeper = self._next
        for _ in self._keepers.all:
            if all(attempt.keeper is not keeper for attempt in self._open):
                return keeper
            keeper = self._keepers.after(keeper)
        # A lone URL may be a load balancer, which gives a second connection to another keeper.
        return keeper if len(self._open) == 1 else None

    def _hedge(self) -> None:
        """Asks another keeper too, once the newest attempt has waited long enough."""
        attempt = self._open[-1]
        at = max(attempt.since, attempt.keeper.heard_at) + self._silence
        # Time in the client's own outbox is no reason to pass a keeper that answers other calls.
        if attempt.wait is not None:
            at = min(at, attempt.since + min(LATEST_HEDGE_S, self._timeout / 2))
        if at <= monotonic():
            self._send()
        else:
            self._wake(at, self._hedge)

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
        earliest, latest = monotonic() + least_pause, self._deadline - self._silence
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
        if self._tick is not None:
            self._tick.pop(self, None)
        if at >= self._deadline:
            at, action = self._deadline, self._end
        self._tick = self._timers.after(at)
        self._tick[self] = action

    def _end(self) -> None:
        for attempt in self._open:
            is_queued = attempt.wait is None
            self._may_have_run -= is_queued
            self._failures.setdefault(attempt.keeper, NOT_SENT if is_queued else NO_ANSWER)
        self.stop()
        self._on_end()
