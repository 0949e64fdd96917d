"""Which calls the lobby lets in or turns away, on a clock that the test moves."""

from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any

import pytest

from twinrun._lobby import UNSENT_CALLS, Lobby
from twinrun._shares import FEW


def test_a_later_handler_gets_only_a_few_places_ahead_of_its_turn() -> None:
    wakings: list[Callable[[], None]] = []
    loop: Any = SimpleNamespace(time=lambda: 0, call_soon=wakings.append)
    lobby = Lobby(loop)
    let_in: list[int] = []

    def enter(calls: range, kind: str) -> None:
        for call in calls:
            if lobby.enter(call, kind, 100, partial(let_in.append, call)):
                let_in.append(call)

    enter(range(1000), "pay_out")
    # These come while places are free, and those who wait have not yet been woken.
    for call in range(100):
        lobby.leave(call, "pay_out")
    enter(range(1000, 1100), "deposit")
    enter(range(1100, 1101), "pay_out")
    for call in range(100, 1000):
        lobby.leave(call, "pay_out")
        while wakings:
            wakings.pop()()
    early = [*range(UNSENT_CALLS), *range(1000, 1000 + FEW)]
    assert let_in == [*early, *range(UNSENT_CALLS, 1000), *range(1000 + FEW, 1101)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the lobby has one pace for all")
def test_a_burst_of_quick_calls_is_not_judged_by_the_pace_of_slow_ones() -> None:
    loop: Any = SimpleNamespace(time=lambda: 0, call_soon=lambda callback: callback())
    lobby = Lobby(loop)
    for number in range(UNSENT_CALLS + 4000):
        lobby.enter(number, "pay_out", 100, lambda: None)
    loop.time = lambda: 6
    lobby.leave(0, "pay_out")
    for number in range(1, 8000):
        assert not lobby.is_too_slow_for("deposit", 20)
        lobby.enter(-number, "deposit", 100, lambda: None)
