"""Gives the clients' rates beside those of the fastest common HTTP libraries.

Each contender makes deposits to the cluster in `TWINRUN_MANIFEST`, with an account for each caller.
They take turns, and each one's best round is shown. Usage: rates.py [SECONDS_FOR_A_ROUND]
"""

import asyncio
import http.client
import json
import os
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from uuid import uuid4

import aiohttp

import twinrun

MANIFEST = json.loads(Path(os.environ["TWINRUN_MANIFEST"]).read_text())
URL: str = next(node["http"] for node in MANIFEST["nodes"] if node["role"] == "keeper")
TOKEN: str = MANIFEST["token"]
SECONDS = float(sys.argv[1]) if len(sys.argv) > 1 else 3
ROUNDS = 3
BODY = {"amount": 1}

Contender = Callable[[int], int]
"""Keeps so many calls in flight for a round, and gives the number that committed."""


def keys() -> Iterator[str]:
    end, number = time.monotonic() + SECONDS, 0
    while time.monotonic() < end:
        yield str(number := number + 1)


def headers(key: str) -> dict[str, str]:
    return {"authorization": f"Bearer {TOKEN}", "idempotency-key": key}


def on_threads(callers: int, caller: Callable[[str], int]) -> int:
    with ThreadPoolExecutor(callers) as pool:
        return sum(pool.map(caller, [f"account/{uuid4()}" for _ in range(callers)]))


async def on_tasks(callers: int, caller: Callable[[str], Awaitable[int]]) -> int:
    return sum(await asyncio.gather(*(caller(f"account/{uuid4()}") for _ in range(callers))))


def http_client(callers: int) -> int:
    def caller(account: str) -> int:
        connection, version = http.client.HTTPConnection(URL.removeprefix("http://")), 0
        for key in keys():
            body = json.dumps(BODY).encode()
            connection.request("POST", f"/v1/entities/{account}/deposit", body, headers(key))
            version = json.load(connection.getresponse())["version"]
        connection.close()
        return version

    return on_threads(callers, caller)


def blocking_client(callers: int) -> int:
    def caller(account: str) -> int:
        return max(client.invoke(account, "deposit", BODY, key=key).version for key in keys())

    with twinrun.Client(URL, TOKEN) as client:
        return on_threads(callers, caller)


async def plain_aiohttp(callers: int) -> int:
    async def caller(account: str) -> int:
        url, version = f"{URL}/v1/entities/{account}/deposit", 0
        for key in keys():
            async with session.post(url, data=json.dumps(BODY), headers=headers(key)) as response:
                version = json.loads(await response.read())["version"]
        return version

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        return await on_tasks(callers, caller)


async def async_client(callers: int) -> int:
    async def caller(account: str) -> int:
        version = 0
        for key in keys():
            version = (await client.invoke(account, "deposit", BODY, key=key)).version
        return version

    async with twinrun.AsyncClient(URL, TOKEN) as client:
        return await on_tasks(callers, caller)


def measure(contender: Contender, callers: int) -> tuple[float, float]:
    """Gives the calls a second, and the microseconds of processor time for each."""
    began, used = time.monotonic(), time.process_time()
    calls = contender(callers)
    return calls / (time.monotonic() - began), 1e6 * (time.process_time() - used) / calls


def compare(callers: int, contenders: dict[str, Contender]) -> None:
    """The first contender is the one that the other is compared with."""
    rounds = [[measure(it, callers) for it in contenders.values()] for _ in range(ROUNDS)]
    best = [max(results) for results in zip(*rounds, strict=True)]
    for name, (rate, cost) in zip(contenders, best, strict=True):
        figures = f"{rate:7.0f} calls/s {rate / best[0][0]:5.0%} {cost:5.0f} µs of CPU a call"
        print(f"{callers:3} in flight  {name:<20}{figures}", flush=True)


for callers in (64, 500):
    compare(callers, {"http.client": http_client, "twinrun.Client": blocking_client})
    compare(
        callers,
        {
            "aiohttp": lambda callers: asyncio.run(plain_aiohttp(callers)),
            "twinrun.AsyncClient": lambda callers: asyncio.run(async_client(callers)),
        },
    )
