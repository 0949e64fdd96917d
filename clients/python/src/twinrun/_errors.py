"""The ways in which a call ends without a plain result."""

from dataclasses import dataclass

from ._results import BouncedSend, Committed

HAS_COMMITTED = "The invocation itself committed, so do not retry it under a new key."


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
class AfterCommit(TwinrunError):
    """The invocation committed, whatever went wrong afterwards. Never retry it under a new key."""

    committed: Committed


@dataclass(eq=False)
class Bounced(AfterCommit):
    """The invocation committed, but a send of it did not. This is final for the key."""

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


class KeyExpired(TwinrunError):
    """The key is too old, or its outcome is lost. It never runs again, and may have committed."""


class EntityDeleted(TwinrunError):
    """The entity is deleted. The request did not run, and never will."""


@dataclass(eq=False)
class ReplyErased(TwinrunError):
    """The key has ended and never runs again, but its reply was erased with its entity."""

    has_committed: bool


class KeyReused(TwinrunError):
    """The idempotency key belongs to a different request, which may have committed."""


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


class UnexpectedResult(AfterCommit):
    """The invocation committed, but its result does not fit the `Handler`'s type."""


class Unavailable(TwinrunError):
    """The outcome is unknown. Make the same call again, with the same idempotency key."""


class Pending(AfterCommit, Unavailable):
    """The invocation committed, but a send of it is still on its way, and may yet bounce."""
