"""What the client does when the way to the cluster, or a keeper, fails."""

import itertools
import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from cluster import KEEPERS, TOKEN, URLS

import twinrun
from twinrun import Client, State
from twinrun._digests import digest

Fault = Callable[[httpx.Request], httpx.Response]
direct = httpx.Client(timeout=30)


def faulty_client(*faults: Fault, timeout: float = 30) -> Client:
    """Each attempt meets the next fault. Once they are used up, attempts get through."""
    rest = itertools.chain(faults, itertools.repeat(direct.send))
    transport = httpx.MockTransport(lambda request: next(rest)(request))
    return Client(URLS, TOKEN, timeout=timeout, transport=transport)


def lose_answer(request: httpx.Request) -> httpx.Response:
    direct.send(request)
    raise httpx.ReadError("the connection broke")


def change_answer(request: httpx.Request) -> httpx.Response:
    answer = direct.send(request)
    content = answer.content.replace(b'"balance":7', b'"balance":8')
    return httpx.Response(200, headers=answer.headers, content=content)


def change_answer_and_digest(request: httpx.Request) -> httpx.Response:
    answer = change_answer(request)
    answer.headers["content-digest"] = digest(answer.content)
    return answer


def answer_another_request(request: httpx.Request) -> httpx.Response:
    answers: list[httpx.Response] = []

    def keep(request: httpx.Request) -> httpx.Response:
        answers.append(direct.send(request))
        return answers[-1]

    key = request.headers["idempotency-key"]
    faulty_client(keep).invoke("account/another", "deposit", {"amount": 1}, key=key)
    return answers[0]


def change_key(request: httpx.Request) -> httpx.Response:
    request.headers["idempotency-key"] = "another"
    return direct.send(request)


def change_handler(request: httpx.Request) -> httpx.Response:
    request.url = httpx.URL(str(request.url).replace("deposit", "withdraw"))
    return direct.send(request)


def change_body(request: httpx.Request) -> httpx.Response:
    content = request.content.replace(b"7", b"8")
    return direct.post(request.url, headers=request.headers, content=content)


def bad_gateway(_: httpx.Request) -> httpx.Response:
    return httpx.Response(502, text="<h1>Bad Gateway</h1>")


def revoke_token(request: httpx.Request) -> httpx.Response:
    request.headers["authorization"] = "Bearer revoked"
    return direct.send(request)


@pytest.mark.parametrize(
    "fault",
    [
        lose_answer,
        change_answer,
        change_answer_and_digest,
        answer_another_request,
        change_key,
        change_handler,
        change_body,
        bad_gateway,
    ],
)
def test_a_fault_on_the_way_changes_nothing(client: Client, account: str, fault: Fault) -> None:
    paid = faulty_client(fault).invoke(account, "deposit", {"amount": 7}, key="k")
    assert paid.result == {"balance": 7}
    assert client.get(account) == State(1, {"balance": 7})


def test_a_refusal_after_a_lost_answer_leaves_the_outcome_unknown(account: str) -> None:
    with pytest.raises(twinrun.Unavailable, match="token"):
        faulty_client(lose_answer, revoke_token).invoke(account, "deposit", {"amount": 7}, key="k")


def test_attempts_back_off_and_go_round_the_keepers_until_the_timeout(account: str) -> None:
    ports = []

    def refuse(request: httpx.Request) -> httpx.Response:
        ports.append(request.url.port)
        raise httpx.ConnectError("nobody listens")

    with pytest.raises(twinrun.Unavailable, match="nobody listens"):
        faulty_client(*[refuse] * 100, timeout=2).get(account)
    assert len(set(ports[:3])) == 3
    assert len(ports) < 20


def test_ten_thousand_payments_add_up_while_a_keeper_is_killed() -> None:
    payments, payers = 10_000, 16
    # Each client picks a keeper at random, and these start at the one that will die.
    clients = [Client(URLS, TOKEN, timeout=120) for _ in range(payers)]
    for payer, client in enumerate(clients):
        client._keepers.current = URLS[0]
        client.invoke(f"account/payer-{payer}", "deposit", {"amount": 2**60}, key="funds")

    def pay(payer: int) -> None:
        for number in range(payer, payments, payers):
            if number == payments // 3:
                os.kill(KEEPERS[0]["pid"], signal.SIGKILL)
            body = {"to": "shop", "amount": number + 1}
            paid = clients[payer].invoke(
                f"account/payer-{payer}", "transfer", body, key=f"{number}"
            )
            assert not paid.sends_pending

    with ThreadPoolExecutor(payers) as pool:
        list(pool.map(pay, range(payers)))

    total = payments * (payments + 1) // 2
    assert clients[0].get("account/shop") == State(payments, {"balance": total})
    for payer, client in enumerate(clients):
        spent = range(payer + 1, payments + 1, payers)
        expected = State(1 + len(spent), {"balance": 2**60 - sum(spent)})
        assert client.get(f"account/payer-{payer}") == expected
    feed = [
        it for page in clients[0].changes() for it in page.commits if it.entity == "account/shop"
    ]
    assert [it.version for it in feed] == list(range(1, payments + 1))
    assert sum(it.events[0]["amount"] for it in feed) == total
