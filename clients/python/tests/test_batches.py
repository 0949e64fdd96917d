"""Concurrent calls travel together, and each still has its own outcome."""

import asyncio
import contextlib
import json
import time
from collections.abc import AsyncIterator, Awaitable, Callable

import httpx
import pytest
from cluster import TOKEN, URLS, admin
from proxy import Fault, Proxies, direct
from test_faults import bad_gateway, lose_answer

import twinrun
from twinrun import AsyncClient, Client, State
from twinrun._digests import digest


def together(
    urls: list[str], calls: Callable[[AsyncClient], list[Awaitable[object]]], token: str = TOKEN
) -> list[object]:
    async def run() -> list[object]:
        async with AsyncClient(urls, token, timeout=120) as client:
            return list(await asyncio.gather(*calls(client), return_exceptions=True))

    return asyncio.run(run())


def deposits(
    account: str, timeout: float = 120
) -> Callable[[AsyncClient], list[Awaitable[object]]]:
    return lambda client: [
        client.invoke(
            f"{account}-{amount}", "deposit", {"amount": amount}, key="k", timeout=timeout
        )
        for amount in (1, 2, 3)
    ]


def changing(change: Callable[[bytes], bytes]) -> Fault:
    return lambda request: httpx.Response(200, content=change(direct.send(request).content))


def test_each_call_of_a_batch_has_its_own_outcome(
    client: Client, proxies: Proxies, account: str
) -> None:
    sizes, amount, odd = [], 2**53 + 1, ' "a/b\\ é😀\u2028 '

    def note(request: httpx.Request) -> httpx.Response:
        sizes.append((request.url.path, request.content.count(b"\n")))
        return direct.send(request)

    paid = client.invoke(account + odd, "deposit", {"amount": amount}, key=odd)
    outcomes = together(
        proxies.faulty(note),
        lambda client: [
            client.invoke(account + odd, "deposit", b'{\n"amount": %d}' % amount, key=odd),
            client.recall(account + odd, odd),
            client.get(account + odd),
            client.query(account + odd, "covers", {"amount": amount}),
            client.get_all([account, account + odd]),
            client.get(account),
            client.cancel(account, "unused"),
            client.invoke(account, "withdraw", {"amount": 1}, key="k"),
            anext(client.history(account + odd)),
        ],
    )
    assert sizes == [("/v1/batch", 9)]
    state = State(1, paid.result, schema=1)
    assert outcomes[:7] == [paid, paid, state, twinrun.Queried(True, 1), [None, state], None, True]
    assert [type(it) for it in outcomes[7:]] == [twinrun.Declined, twinrun.Commit]


def test_a_bad_call_spoils_no_other_and_a_bad_token_refuses_all(account: str) -> None:
    def calls(client: AsyncClient) -> list[Awaitable[object]]:
        bad = [b'1,"key":"x"', b"{\n", b" " * 5_000_000]
        spoilers = [client.invoke(account, "deposit", it, key="k", timeout=1) for it in bad]
        return [*spoilers, *deposits(account)(client)]

    outcomes = together(URLS, calls)
    assert [isinstance(it, twinrun.Committed) for it in outcomes] == [False] * 3 + [True] * 3
    refusals = together(URLS, lambda client: [client.get(account), client.get(account)], "wrong")
    assert [vars(it)["code"] for it in refusals] == ["unauthorized"] * 2


@pytest.mark.parametrize(
    "fault",
    [
        lose_answer,
        bad_gateway,
        changing(lambda lines: lines[: lines.index(b"\n") + 1]),
        changing(lambda lines: lines[:-80]),
        changing(lambda lines: lines.replace(b'"balance":2', b'"balance":8')),
        changing(lambda lines: lines.replace(b'"line":1', b'"line":2').replace(b":3,", b":1,")),
        changing(lambda lines: lines.replace(b'"status":200', b'"status":429')),
        lambda it: direct.post(
            it.url, headers=it.headers, content=it.content.replace(b":2", b":8")
        ),
    ],
)
def test_a_fault_on_a_batchs_way_changes_nothing(
    client: Client, proxies: Proxies, account: str, fault: Fault
) -> None:
    for amount, paid in enumerate(together(proxies.faulty(fault), deposits(account)), 1):
        assert vars(paid)["result"] == {"balance": amount}
        assert client.get(f"{account}-{amount}") == State(1, {"balance": amount}, schema=1)


def test_a_stream_that_is_always_cut_leaves_each_outcome_unknown(
    proxies: Proxies, account: str
) -> None:
    for error in together(proxies.faulty(*[changing(lambda _: b"")] * 99), deposits(account, 1)):
        assert type(error) is twinrun.Unavailable
        assert "the outcome is unknown" in str(error)


def test_the_lines_of_an_earlier_batch_are_not_taken(
    client: Client, proxies: Proxies, account: str
) -> None:
    kept: list[bytes] = []

    def repeat_first(lines: bytes) -> bytes:
        kept.append(lines)
        return kept[0]

    for version in (1, 2):
        client.invoke(account, "deposit", {"amount": 1}, key=str(version))
        urls = proxies.faulty(changing(repeat_first))
        states = together(urls, lambda client: [client.get(account), client.get(account)])
        assert states == [State(version, {"balance": version}, schema=1)] * 2


def test_a_keeper_that_serves_no_batches_makes_nothing_look_absent(proxies: Proxies) -> None:
    def not_found(request: httpx.Request) -> httpx.Response:
        body = b'{"code":"not_found","detail":"nothing is served at this path"}'
        bound = digest(f"{request.headers['twinrun-request-digest']}\n404\n{digest(body)}".encode())
        headers = {"content-digest": digest(body), "twinrun-answer-digest": bound}
        return httpx.Response(404, headers=headers, content=body)

    together(URLS, deposits("account/present"))
    states = together(
        proxies.faulty(not_found), lambda it: [it.get("account/present-1") for _ in "ab"]
    )
    assert states == [State(1, {"balance": 1}, schema=1)] * 2


def test_every_call_of_a_burst_gets_its_turn(account: str) -> None:
    states = together(URLS, lambda client: [client.get(f"{account}-{it}") for it in range(12_000)])
    assert states == [None] * 12_000


def test_a_handlers_slow_calls_hold_up_none_of_its_quick_ones(
    client: Client, account: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def pay() -> None:
        async with AsyncClient(URLS[-1], TOKEN, timeout=300) as shared:

            async def transfer(to: str, key: object) -> twinrun.Committed:
                return await shared.invoke(
                    account, "transfer", {"to": to, "amount": 1}, key=f"{key}"
                )

            slow = [asyncio.create_task(transfer("slow", key)) for key in range(700)]
            async with asyncio.timeout(60):
                await asyncio.gather(*(transfer("quick", f"q{key}") for key in range(50)))
                await transfer("quick", "last")
            assert not any(call.done() for call in slow)

    client.invoke(account, "deposit", {"amount": 1000}, key="funds")
    # No slow call gives up its connection meanwhile.
    monkeypatch.setattr("twinrun._call.WAIT_S", 200)
    # The credits to this payee cannot commit, so its transfers stay pending.
    admin("POST", "faults", {"node": "workers", "kind": "flip_write", "entity": "account/slow"})
    asyncio.run(pay())


@contextlib.asynccontextmanager
async def behind_a_gate(keys: list[str], gate: asyncio.Event) -> AsyncIterator[str]:
    """A server that notes the keys of batches, and declines them once the gate opens."""

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            head = (await reader.readuntil(b"\r\n\r\n")).decode().splitlines()[1:-1]
            headers = {name.lower(): value for name, value in (it.split(": ") for it in head)}
            calls = (await reader.readexactly(int(headers["content-length"]))).splitlines()
            keys.extend(json.loads(call)["key"] for call in calls)
            await gate.wait()
            writer.write(b"HTTP/1.1 200 \r\nconnection: close\r\n\r\n")
            for number in range(1, len(calls) + 1):
                problem = '{"code":"declined","detail":"","reason":""}'
                line = f'{{"line":{number},"status":409,"answer":{problem}'
                bound = digest(f"{headers['twinrun-request-digest']}\n{line}".encode())
                writer.write(f'{line},"digest":"{bound}"}}\n'.encode())

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    with contextlib.closing(server):
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def test_large_calls_are_not_sent_again_while_a_slow_link_still_carries_them() -> None:
    async def upload() -> None:
        keys, gate = list[str](), asyncio.Event()
        async with (
            behind_a_gate(keys, gate) as first,
            behind_a_gate(keys, gate) as second,
            AsyncClient([first, second], TOKEN, timeout=120) as client,
        ):
            calls = [
                client.invoke("till/a", "pay", "x" * 100_000, key=f"{it}") for it in range(150)
            ]
            ended = asyncio.gather(*calls, return_exceptions=True)
            # Each keeper is sent about 256 KiB, the second one once the first has seemed silent.
            while len(keys) < 6:
                await asyncio.sleep(0.05)
            assert len(keys) == len(set(keys)) < 150
            gate.set()
            assert {type(it) for it in await ended} == {twinrun.Declined}

    asyncio.run(upload())


@pytest.mark.parametrize(("waited", "next_key"), [(400, "3"), (600, "39")])
def test_a_backlog_is_sent_in_order_unless_its_oldest_call_is_late(
    monkeypatch: pytest.MonkeyPatch, waited: int, next_key: str
) -> None:
    async def upload() -> list[str]:
        keys, gate = list[str](), asyncio.Event()
        async with behind_a_gate(keys, gate) as url, AsyncClient(url, TOKEN) as client:

            async def pay(key: object, timeout: float = 1000) -> object:
                body = "x" * 100_000
                return await client.invoke("till/a", "pay", body, key=f"{key}", timeout=timeout)

            ended = asyncio.gather(*map(pay, range(40)), return_exceptions=True)
            while len(keys) < 3:
                await asyncio.sleep(0.01)
            with pytest.raises(twinrun.Unavailable, match="started nothing"):
                await pay("hasty", timeout=0.1)
            # From here on the link carries one call at a time, so they arrive in order.
            monkeypatch.setattr("twinrun._outbox.UNRECEIVED_BYTES", 1)
            monkeypatch.setattr("twinrun._call.monotonic", lambda: time.monotonic() + waited)
            gate.set()
            assert {type(it) for it in await ended} == {twinrun.Declined}
        return keys

    # No attempt is hedged or given up.
    for name in ("SILENCE_S", "LATEST_HEDGE_S", "WAIT_S"):
        monkeypatch.setattr(f"twinrun._call.{name}", 200)
    keys = asyncio.run(upload())
    assert (keys[3], len(keys)) == (next_key, 40)


def test_a_traceparent_goes_with_its_own_call_alone_or_in_a_batch(
    proxies: Proxies, account: str
) -> None:
    trace, seen = f"00-{'a' * 32}-{'1' * 16}-01", []

    def note(request: httpx.Request) -> httpx.Response:
        lines = [json.loads(line).get("traceparent") for line in request.content.splitlines()]
        seen.append([request.headers.get("traceparent"), *lines])
        return direct.send(request)

    with Client(proxies.faulty(note), TOKEN) as client:
        client.submit(client.prepare(account, "deposit", {"amount": 1}, key="k"), traceparent=trace)
    outcomes = together(
        proxies.faulty(note),
        lambda client: [
            client.invoke(account, "deposit", {"amount": 1}, key=str(key), traceparent=it)
            for key, it in enumerate([None, trace, "bad\r\n\ud800"])
        ],
    )
    assert all(isinstance(it, twinrun.Committed) for it in outcomes)
    assert seen == [[trace, None], [None, None, trace, None]]
