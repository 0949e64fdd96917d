"""One try of a call at one keeper."""

from dataclasses import dataclass
from typing import Protocol

from ._keeper import Keeper
from ._operations import Answer, Operation


@dataclass(frozen=True, slots=True)
class Failure:
    """An attempt that another keeper, or a later one, may do better at."""

    why: str
    may_have_run: bool
    least_pause: float = 0.0
    is_wrong_url: bool = False
    """Whether the URL leads to no keeper that the client trusts, which no resend will change."""


NO_ANSWER = Failure("no answer in time", may_have_run=True)
NOT_SENT = Failure("it was still waiting for its turn to be sent", may_have_run=False)


class Owner(Protocol):
    def is_late(self) -> bool:
        """Whether half of its time has passed."""

    def note_departure(self, attempt: "Attempt", now: float) -> float:
        """Gives the seconds for which the keeper may hold the request."""

    def note_outcome(self, attempt: "Attempt", outcome: Answer | Failure) -> None: ...


@dataclass(eq=False, slots=True)
class Attempt:
    owner: Owner | None
    """`None` once it has ended or is withdrawn. A request that is not written by then never is."""
    operation: Operation[object]
    keeper: Keeper
    since: float
    """From when the keeper's silence counts."""
    wait: float | None = None
    """`None` until it leaves its outbox."""

    def end(self, outcome: Answer | Failure) -> None:
        if (owner := self.owner) is not None:
            self.owner = None
            owner.note_outcome(self, outcome)
