"""Tells a process from its ancestors, whose threads and sockets it must not use."""

import os

_forks = 0


def identity() -> tuple[int, int]:
    """The ID alone may be that of a dead ancestor. The count alone misses a fork by C code."""
    return os.getpid(), _forks


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)
