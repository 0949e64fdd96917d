"""The event loop on which the blocking clients of a process make their calls.

A blocking socket can neither wait for two keepers at once, nor bound the time of a whole answer.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Callable

from . import _process


class Background:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._actions: deque[Callable[[], None]] = deque()
        self._is_woken = False

    def run_soon(self, action: Callable[[], None]) -> None:
        """Threads that call together wake the loop once, and their calls share a batch."""
        self._actions.append(action)
        if not self._is_woken:
            try:
                self._is_woken = True
                self.loop.call_soon_threadsafe(self._run_actions)
            except BaseException:
                # After a `KeyboardInterrupt` here, the next call must wake the loop.
                self._is_woken = False
                raise

    def _run_actions(self) -> None:
        self._is_woken = False
        while self._actions:
            self.loop.call_soon(self._actions.popleft())


_backgrounds: dict[tuple[int, int], Background] = {}


def current() -> Background:
    """A fork copies no threads, so each process starts its own.

    It takes no lock, because a fork could copy one while another thread holds it.
    """
    process = _process.identity()
    if process not in _backgrounds:
        new = Background()
        if _backgrounds.setdefault(process, new) is new:
            threading.Thread(target=new.loop.run_forever, name="twinrun", daemon=True).start()
        else:
            new.loop.close()
    return _backgrounds[process]
