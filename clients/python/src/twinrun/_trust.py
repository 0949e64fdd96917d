"""The authorities that a client trusts."""

import ssl
from os import PathLike
from pathlib import Path

from . import _process


class Trust:
    """With no `ca`, they are the system's."""

    def __init__(self, ca: str | PathLike[str] | None) -> None:
        self._pem = None if ca is None else _pem(Path(ca))
        self._contexts: dict[tuple[int, int], ssl.SSLContext] = {}
        self.context()

    def context(self) -> ssl.SSLContext:
        """Each process has its own. A handshake locks a context, and a fork may copy it locked."""
        process = _process.identity()
        if process not in self._contexts:
            self._contexts[process] = ssl.create_default_context(cadata=self._pem)
        return self._contexts[process]


def _pem(ca: Path) -> str:
    # `ssl` takes only ASCII. Anything else in a PEM file is a comment or a byte order mark.
    pem = ca.read_text("ascii", errors="ignore")
    if "-----BEGIN CERTIFICATE-----" not in pem:
        raise ValueError(f"{ca} holds no certificate in PEM form, as ASCII or UTF-8 text")
    return pem
