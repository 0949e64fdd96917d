"""Which calls the lobby turns away, on a clock that the test moves."""

from types import SimpleNamespace
from typing import Any

import pytest

from twinrun._lobby import UNSENT_CALLS, Lobby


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
