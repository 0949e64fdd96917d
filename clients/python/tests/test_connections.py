"""Calls that wait must not open so many connections that the handshakes make more calls wait."""

import asyncio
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
