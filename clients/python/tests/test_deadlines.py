"""A call ends by its deadline, and a keeper that is silent costs it little."""

import asyncio
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from cluster import KEEPERS, TOKEN, URLS
from proxy import Fault, Proxies, direct

from twinrun import AsyncClient, Client, State, Unavailable
from twinrun._call import WAIT_S
from twinrun._request import GRACE_S

# How late a busy host may make a call.
SLACK_S = 2


def trickle(seconds: float) -> Fault:
    def fault(request: httpx.Request) -> httpx.Response:
        answer = direct.send(request)

        def pieces() -> Iterator[bytes]:
            for byte in answer.content:
                time.sleep(seconds / len(answer.content))
                yield bytes([byte])

        return httpx.Response(answer.status_code, headers=answer.headers, content=pieces())

    return fault


def starting_at(url: str, others: list[str], timeout: float) -> Client:
    client = Client([url, *others], TOKEN, timeout=timeout)
    client._keepers.current = next(it for it in client._keepers.all if it.url == url)
    return client


def test_500_threads_keep_their_deadline_when_every_keeper_is_paused(proxies: Proxies) -> None:
    def call(number: int) -> float:
        began = time.monotonic()
        with pytest.raises(Unavailable, match="unknown"):
            client.invoke("account/a", "deposit", {"amount": 1}, key=str(number))
        return time.monotonic() - began

    urls = [proxies.paused() for _ in URLS]
    with Client(urls, TOKEN, timeout=3) as client, ThreadPoolExecutor(500) as pool:
        assert max(pool.map(call, range(500))) < 3 + SLACK_S


def test_tasks_that_wait_for_a_connection_keep_their_own_deadline(proxies: Proxies) -> None:
    async def call_all() -> list[object]:
        async with AsyncClient(proxies.paused(), TOKEN) as client:
            calls = [client.get("account/a", timeout=3) for _ in range(1000)]
            return list(await asyncio.gather(*calls, return_exceptions=True))

    began = time.monotonic()
    assert {type(it) for it in asyncio.run(call_all())} == {Unavailable}
    assert time.monotonic() - began < 3 + SLACK_S


def test_an_answer_that_trickles_ends_at_the_deadline(proxies: Proxies, account: str) -> None:
    began = time.monotonic()
    with Client(proxies.faulty(*[trickle(18)] * 9), TOKEN) as client, pytest.raises(Unavailable):
        client.get(account, timeout=1)
    assert time.monotonic() - began < 1 + SLACK_S


def test_an_answer_may_take_as_long_as_the_deadline_allows(proxies: Proxies, account: str) -> None:
    with Client(proxies.faulty(*[trickle(6)] * 99), TOKEN) as client:
        assert client.invoke(account, "deposit", {"amount": 1}, key="k").version == 1


def test_connections_that_stay_silent_are_replaced(proxies: Proxies, account: str) -> None:
    def stall(_: httpx.Request) -> httpx.Response:
        def pieces() -> Iterator[bytes]:
            time.sleep(60)
            yield b""

        return httpx.Response(200, headers={"content-length": "9"}, content=pieces())

    with Client(proxies.faulty(*[stall] * 3), TOKEN, timeout=15) as client:
        assert client.get(account) is None


@pytest.mark.parametrize("may_losers_finish", [False, True])
def test_cancelled_calls_leave_the_client_whole(
    account: str, may_losers_finish: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    # An attempt that has lost may finish until its answer is overdue. Nothing else may linger.
    allowance = WAIT_S + GRACE_S if may_losers_finish else 0
    monkeypatch.setattr("twinrun._request.GRACE_S", allowance - WAIT_S)

    async def cancel_many() -> None:
        async with AsyncClient(URLS[0], TOKEN) as client:
            for turns in range(12):
                calls = [asyncio.create_task(client.get(account)) for _ in range(200)]
                for _ in range(turns):
                    await asyncio.sleep(0)
                for call in calls:
                    call.cancel()
                await asyncio.wait(calls)
            assert await asyncio.gather(*(client.get(account) for _ in range(600))) == [None] * 600
            if losers := asyncio.all_tasks() - {asyncio.current_task()}:
                await asyncio.wait(losers, timeout=allowance)
            await asyncio.sleep(0.1)
            assert len(asyncio.all_tasks()) == 1

    asyncio.run(cancel_many())


def test_a_short_timeout_is_enough_to_pass_a_paused_and_a_dead_keeper(
    proxies: Proxies, account: str
) -> None:
    for number in range(6):
        with starting_at(proxies.paused(), [proxies.dead(), URLS[0]], timeout=2) as client:
            client.invoke(account, "deposit", {"amount": 1}, key=str(number))
            assert client._keepers.current.url == URLS[0]


def test_the_feed_is_followed_past_a_paused_keeper(
    client: Client, proxies: Proxies, account: str
) -> None:
    client.invoke(account, "deposit", {"amount": 1}, key="k")
    with starting_at(proxies.paused(), URLS, timeout=3) as follower:
        assert next(follower.changes(follow=True, page_size=1)).commits


def test_p99_stays_under_a_second_while_one_keeper_is_paused(account: str) -> None:
    callers, calls = 8, 250

    def pay(caller: int) -> list[float]:
        times = []
        for number in range(calls):
            if (caller, number) == (0, 10):
                os.kill(KEEPERS[1]["pid"], signal.SIGSTOP)
            began = time.monotonic()
            client.invoke(f"{account}-{caller}", "deposit", {"amount": 1}, key=str(number))
            times.append(time.monotonic() - began)
        assert client.get(f"{account}-{caller}") == State(calls, {"balance": calls}, schema=1)
        return times

    try:
        with starting_at(URLS[1], URLS, timeout=5) as client, ThreadPoolExecutor(callers) as pool:
            times = sorted(it for some in pool.map(pay, range(callers)) for it in some)
    finally:
        os.kill(KEEPERS[1]["pid"], signal.SIGCONT)
    assert times[len(times) * 99 // 100] < 1
