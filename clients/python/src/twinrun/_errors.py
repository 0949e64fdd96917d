"""The ways in which a call ends without a plain result."""

from dataclasses import dataclass

from ._results import BouncedSend, Committed


@dataclass(eq=False)
class TwinrunError(Exception):
    detail: str

    def __str__(self) -> str:
        return self.detail


@dataclass(eq=False)
class Declined(TwinrunError):
    """The handler said no, and nothing was written. This is final for the key."""

    reason: str
    effects: list[str]
    """Inline effects that may have happened all the same."""


@dataclass(eq=False)
class Bounced(TwinrunError):
    """The invocation committed, but a send of it did not. This is final for the key."""

    committed: Committed
    sends: list[BouncedSend]


@dataclass(eq=False)
class Rejected(TwinrunError):
    """The copies disagreed in every attempt, and nothing was written. This is final for the key."""

    attempts: int
    effects: list[str]


@dataclass(eq=False)
class HandlerFailed(TwinrunError):
    """The handler panicked or passed a limit, and nothing was written. Final for the key."""

    effects: list[str]


class Cancelled(TwinrunError):
    """The idempotency key was cancelled before it had run, and it never will."""


class KeyReused(TwinrunError):
    """The idempotency key was used for a different request, so this one did not run."""


@dataclass(eq=False)
class Refused(TwinrunError):
    """The request did not run, and will not until it is corrected. The key is not used up."""

    code: str
    """The problem's code, such as `bad_request` or `unauthorized`."""


class CursorExpired(TwinrunError):
    """The feed cannot go on from this cursor, as after a restore."""


@dataclass(eq=False)
class HistoryCut(TwinrunError):
    """The entity's history lacks its oldest commits, as after an upgrade from release 0.1."""

    missing_through: int
    """The last version that it lacks."""


class Misconfigured(TwinrunError):
    """No URL leads to a keeper whose certificate is trusted. Correct the URLs or `ca`."""


@dataclass(eq=False)
class UnexpectedResult(TwinrunError):
    """The invocation committed, but its result does not fit the `Handler`'s type."""

    committed: Committed


class Unavailable(TwinrunError):
    """The outcome is unknown. Make the same call again, with the same idempotency key."""


@dataclass(eq=False)
class Pending(Unavailable):
    """The invocation committed, but a send of it is still on its way, and may yet bounce."""

    committed: Committed
