"""Calls that wait must not open so many connections that the handshakes make more calls wait."""

import asyncio
import contextlib
import math
import socket
import ssl
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpx
import pytest
from cluster import TOKEN
from proxy import Proxies, direct

from twinrun import AsyncClient, Client, Unavailable
from twinrun._connections import CONNECTIONS_PER_KEEPER, Connections, Ticket
from twinrun._shares import FEW


def test_a_burst_opens_few_connections_to_a_keeper_that_ends_no_handshake(
    proxies: Proxies, monkeypatch: pytest.MonkeyPatch
) -> None:
    dials, connect = [], socket.socket.connect

    def count(own: socket.socket, address: Any) -> None:
        dials.append(address)
        connect(own, address)

    async def call_all() -> list[object]:
        async with AsyncClient(proxies.paused().replace("http:", "https:"), TOKEN) as client:
            calls = [client.get("account/a", timeout=2) for _ in range(500)]
            return list(await asyncio.gather(*calls, return_exceptions=True))

    monkeypatch.setattr(socket.socket, "connect", count)
    began = time.monotonic()
    assert {type(it) for it in asyncio.run(call_all())} == {Unavailable}
    # The budget is 16 in each half second.
    assert len(dials) <= 16 * (1 + (time.monotonic() - began) / 0.5)


def test_a_hedge_that_loses_keeps_its_connection(
    proxies: Proxies, tls: ssl.SSLContext, tmp_path: Path, account: str
) -> None:
    def delay(request: httpx.Request) -> httpx.Response:
        answer = direct.send(request)

        def pieces() -> Iterator[bytes]:
            time.sleep(0.4)
            yield answer.content

        return httpx.Response(answer.status_code, headers=answer.headers, content=pieces())

    url = proxies.faulty(*[delay] * 99, tls=tls)[-1]
    with Client(url, TOKEN, ca=tmp_path / "ca.pem") as client:
        for _ in range(12):
            assert client.get(account) is None
    assert len(proxies.connections) <= 8


def test_calls_that_wait_for_a_slow_handler_leave_a_connection_for_another(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def handlers_called() -> list[bytes]:
        called, writers, has_changed = [], [], asyncio.Event()

        async def hold(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            writers.append(writer)
            called.append((await reader.readline()).partition(b" HTTP")[0].rpartition(b"/")[2])
            has_changed.set()

        async def until_called(times: int) -> None:
            while len(called) < times:
                await asyncio.wait_for(has_changed.wait(), 60)
                has_changed.clear()

        server = await asyncio.start_server(hold, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(server):
            async with AsyncClient(url, TOKEN, timeout=3000) as client:

                def start(handler: str, number: int) -> asyncio.Task[object]:
                    return asyncio.create_task(client.invoke("till/a", handler, 1, key=f"{number}"))

                # They fill the connections, the queue for those, and part of the lobby.
                calls = [start("pay_out", number) for number in range(1000)]
                await until_called(32)
                calls.append(start("deposit", -1))
                await until_called(33)
                for call in calls:
                    call.cancel()
                await asyncio.gather(*calls, return_exceptions=True)
        for writer in writers:
            writer.close()
        return called[:33]

    monkeypatch.setattr("twinrun._connections.CONNECTIONS_PER_KEEPER", 32)
    # No attempt is hedged or given up, so none frees its connection.
    for name in ("SILENCE_S", "LATEST_HEDGE_S", "GRACE_S"):
        monkeypatch.setattr(f"twinrun._call.{name}", 600)
    assert asyncio.run(handlers_called()) == [b"pay_out"] * 32 + [b"deposit"]


def test_a_later_handler_gets_only_a_few_connections_ahead_of_its_turn() -> None:
    async def kinds_sent() -> list[str]:
        connections = Connections(asyncio.get_running_loop())
        sent: list[Ticket] = []

        def attempt(kind: str) -> None:
            ticket: Ticket = Ticket(connections, kind, math.inf, lambda: sent.append(ticket))
            connections.enqueue(ticket)
            connections.end_handshake(ticket)

        for kind in ["pay_out"] * 1000 + ["deposit"] * 100 + ["pay_out"]:
            attempt(kind)
        for ticket in sent:
            if ticket.kind == "pay_out":
                connections.release(ticket, is_reusable=True)
        return [ticket.kind for ticket in sent]

    early = ["pay_out"] * CONNECTIONS_PER_KEEPER + ["deposit"] * FEW
    in_turn = ["pay_out"] * (1000 - CONNECTIONS_PER_KEEPER) + ["deposit"] * (100 - FEW)
    assert asyncio.run(kinds_sent()) == [*early, *in_turn, "pay_out"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="they share one queue")
def test_a_handlers_slow_calls_leave_a_connection_for_its_quick_one() -> None:
    async def is_admitted() -> bool:
        connections, sent = Connections(asyncio.get_running_loop()), []

        def attempt(call: object) -> Ticket:
            ticket = Ticket(connections, "till/pay", math.inf, lambda: sent.append(call))
            connections.enqueue(ticket)
            connections.end_handshake(ticket)
            return ticket

        for call in range(CONNECTIONS_PER_KEEPER):
            # The keeper answers that it is still running, and it is sent again.
            connections.release(attempt(call), is_reusable=True)
            attempt(call)
        attempt("quick")
        return "quick" in sent

    assert asyncio.run(is_admitted())


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the keeper seems silent meanwhile")
def test_a_large_call_is_not_sent_again_while_a_slow_link_still_carries_it() -> None:
    async def count_uploads() -> int:
        uploads, has_arrived = [], asyncio.Event()

        async def read_slowly(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            uploads.append(writer)
            with contextlib.closing(writer):
                for _ in range(200):
                    await reader.read(500)
                    await asyncio.sleep(0.01)
                has_arrived.set()

        server = await asyncio.start_server(read_slowly, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(server):
            async with AsyncClient(url, TOKEN, timeout=300) as client:
                call = asyncio.create_task(client.invoke("till/a", "pay", "x" * 100_000, key="k"))
                await has_arrived.wait()
                call.cancel()
                return len(uploads)

    assert asyncio.run(count_uploads()) == 1
