"""A client's settings, and what it has learnt of each keeper."""

import asyncio
import random
import re
from collections.abc import Sequence
from os import PathLike

from yarl import URL

from ._keeper import Keeper
from ._outbox import Outbox
from ._pool import Pool
from ._trust import Trust

# Some editors begin a file with it.
BYTE_ORDER_MARK = "\ufeff"


class Keepers:
    """The keepers, and the one that a client's calls try first."""

    def __init__(
        self, urls: str | Sequence[str], token: str, ca: str | PathLike[str] | None
    ) -> None:
        distinct = {_checked_url(url) for url in ([urls] if isinstance(urls, str) else urls)}
        if not distinct:
            raise ValueError("give one or more keepers' URLs, such as 'https://keeper-0:7480'")
        self.all = [Keeper(url) for url in distinct]
        random.shuffle(self.all)
        self.current = self.all[0]
        self._token = _checked_token(token)
        uses_tls = any(url.startswith("https:") for url in distinct)
        self._trust = Trust(ca) if uses_tls or ca is not None else None
        self._pool: Pool | None = None
        self.outboxes: dict[Keeper, Outbox] = {}
        """Those of the last pool that was asked for."""

    def after(self, keeper: Keeper) -> Keeper:
        return self.all[(self.all.index(keeper) + 1) % len(self.all)]

    def move(self, origin: Keeper, to: Keeper) -> None:
        """Calls that fail together move on by one keeper in all, and not by one each."""
        if self.current is origin:
            self.current = to

    def pool(self, loop: asyncio.AbstractEventLoop) -> Pool:
        """A forked process has a new event loop, and so it never uses its parent's sockets."""
        if self._pool is None or self._pool.loop is not loop:
            self._pool = Pool(loop, self._token, self._trust.context() if self._trust else None)
            self.outboxes = {keeper: Outbox(self._pool, keeper) for keeper in self.all}
        return self._pool

    async def close(self) -> None:
        pool, self._pool = self._pool, None
        if pool is not None and pool.loop is asyncio.get_running_loop():
            for outbox in self.outboxes.values():
                outbox.close()
            await pool.close()


def _checked_url(text: str) -> str:
    url = URL(text)
    if url.scheme not in ("http", "https") or not url.host or url.user or re.search("[?#]", text):
        raise ValueError("a keeper's URL has no user or query, as in 'https://keeper-0:7480'")
    return str(url).rstrip("/")


def _checked_token(token: str) -> str:
    token = token.removeprefix(BYTE_ORDER_MARK).strip()
    # The HTTP library would quote a malformed token in its error.
    if not re.fullmatch("[!-~]+", token):
        raise ValueError("the token is empty, or has characters that no token has")
    return token
