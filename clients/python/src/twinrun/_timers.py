"""Coarse timers, which cost far less to set and cancel than asyncio's. Every call does both."""

import asyncio
from collections.abc import Callable
from time import monotonic

TICK_S = 0.005

Tick = dict[object, Callable[[], None]]


class Timers:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._ticks: dict[float, Tick] = {}

    def after(self, time: float) -> Tick:
        """The actions that run at the first tick after this time. Remove one to cancel it."""
        number = time // TICK_S + 1
        if (tick := self._ticks.get(number)) is None:
            tick = self._ticks[number] = {}
            self._loop.call_later(number * TICK_S - monotonic(), self._run, number)
        return tick

    def _run(self, number: float) -> None:
        tick = self._ticks.pop(number)
        for owner in list(tick):
            if action := tick.pop(owner, None):
                action()
