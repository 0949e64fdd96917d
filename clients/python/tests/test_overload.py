"""A client that is offered more than it can do must not spend its time on the calls that wait."""

import asyncio
from typing import Any

import pytest
from cluster import TOKEN, URLS
from proxy import Proxies

from twinrun import AsyncClient, Unavailable
from twinrun._attempt import Attempt
from twinrun._lobby import FEW_CALLS, UNSENT_CALLS, Lobby


def test_calls_that_wait_for_their_turn_join_no_keepers_queue(
    proxies: Proxies, monkeypatch: pytest.MonkeyPatch
) -> None:
    attempts, enqueue = [], Attempt.enqueue

    def count(attempt: Attempt) -> None:
        attempts.append(attempt)
        enqueue(attempt)

    async def offer() -> int:
        async with AsyncClient(proxies.paused(), TOKEN) as client:
            calls = [asyncio.create_task(client.get("account/a")) for _ in range(3000)]
            await asyncio.sleep(0)
            queued = len(attempts)
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
            return queued

    monkeypatch.setattr(Attempt, "enqueue", count)
    assert asyncio.run(offer()) <= UNSENT_CALLS + 16


def test_every_call_of_a_burst_gets_its_turn(account: str) -> None:
    async def read() -> list[object]:
        async with AsyncClient(URLS, TOKEN, timeout=300) as client:
            return list(await asyncio.gather(*(client.get(account) for _ in range(1500))))

    assert asyncio.run(read()) == [None] * 1500


def test_a_call_is_turned_away_only_if_its_turn_would_come_too_late() -> None:
    class Loop:
        now = 0.0

        def time(self) -> float:
            return self.now

        def call_soon(self, action: Any) -> None:
            action()

    loop: Any = Loop()
    lobby = Lobby(loop)
    for call in range(UNSENT_CALLS + FEW_CALLS + 1000):
        lobby.enter(call, "pay", stale_at=99, send=lambda: None)
    loop.now = 10
    assert not lobby.is_too_slow_for("pay", 30), "the pace is not known yet"
    for call in range(1000):
        lobby.leave(call, "pay")
    # At 100 calls a second, the wait is 41 s.
    assert lobby.is_too_slow_for("pay", 30)
    assert not lobby.is_too_slow_for("pay", 50)
    for call in range(-100, 0):
        assert not lobby.is_too_slow_for("deposit", 30), "it does not wait behind the others"
        lobby.enter(call, "deposit", stale_at=99, send=lambda: None)


def test_a_caller_that_repeats_at_once_lets_other_tasks_run(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def repeat() -> bool:
        other = asyncio.create_task(asyncio.sleep(0))
        async with AsyncClient(URLS, TOKEN) as client:
            for _ in range(3):
                with pytest.raises(Unavailable, match="started nothing"):
                    await client.get("account/a")
            return other.done()

    monkeypatch.setattr(Lobby, "is_too_slow_for", lambda *_: True)
    assert asyncio.run(repeat())
