"""What the client does when the way to the cluster, or a keeper, fails."""

import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from cluster import KEEPERS, TOKEN, URLS
from proxy import Fault, Proxies, direct

import twinrun
from twinrun import Client, State
from twinrun._digests import digest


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
    with Proxies() as proxies, Client(proxies.faulty(keep), TOKEN) as client:
        client.invoke("account/another", "deposit", {"amount": 1}, key=key)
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
def test_a_fault_on_the_way_changes_nothing(
    client: Client, proxies: Proxies, account: str, fault: Fault
) -> None:
    with Client(proxies.faulty(fault), TOKEN) as unlucky:
        paid = unlucky.invoke(account, "deposit", {"amount": 7}, key="k")
    assert paid.result == {"balance": 7}
    assert client.get(account) == State(1, {"balance": 7}, schema=1)


def test_the_answer_to_an_earlier_read_is_not_taken(
    client: Client, proxies: Proxies, account: str
) -> None:
    answers: list[httpx.Response] = []

    def repeat_first_answer(request: httpx.Request) -> httpx.Response:
        answers.append(direct.send(request))
        is_first_of_its_version = [it.content for it in answers].count(answers[-1].content) == 1
        return answers[0] if is_first_of_its_version else answers[-1]

    with Client(proxies.faulty(*[repeat_first_answer] * 99), TOKEN) as reader:
        for version in (1, 2):
            client.invoke(account, "deposit", {"amount": 1}, key=str(version))
            assert reader.get(account) == State(version, {"balance": version}, schema=1)


@pytest.mark.parametrize("key", ["eu/de/7", "a/invocations/k"])
def test_a_proxy_that_decodes_slashes_makes_nothing_look_absent(proxies: Proxies, key: str) -> None:
    def decode_slashes(request: httpx.Request) -> httpx.Response:
        request.url = httpx.URL(str(request.url).replace("%2F", "/"))
        return direct.send(request)

    failure = pytest.raises((twinrun.Misconfigured, twinrun.Unavailable))
    with Client(proxies.faulty(*[decode_slashes] * 99), TOKEN, timeout=1) as client, failure:
        client.get(f"account/{key}")


@pytest.mark.parametrize(("sign", "escape"), [("+", "%2B"), ("&", "%26")])
def test_a_proxy_that_decodes_a_query_gets_no_other_question_answered(
    client: Client, proxies: Proxies, account: str, sign: str, escape: str
) -> None:
    def decode(request: httpx.Request) -> httpx.Response:
        request.url = httpx.URL(str(request.url).replace(escape, sign))
        return direct.send(request)

    prefix = f"{account.removeprefix('account/')}= é{sign}"
    client.invoke(f"account/{prefix}1", "deposit", {"amount": 1}, key="k")
    assert list(client.list("account", prefix=prefix)) == [f"account/{prefix}1"]
    failure = pytest.raises((twinrun.Misconfigured, twinrun.Unavailable))
    with Client(proxies.faulty(*[decode] * 99), TOKEN, timeout=1) as proxied, failure:
        list(proxied.list("account", prefix=prefix))


def test_a_refusal_after_a_lost_answer_leaves_the_outcome_unknown(
    proxies: Proxies, account: str
) -> None:
    urls = proxies.faulty(lose_answer, *[revoke_token] * 99)
    with Client(urls, TOKEN) as client, pytest.raises(twinrun.Unavailable, match=r"unknown.*token"):
        client.invoke(account, "deposit", {"amount": 7}, key="k")


def test_a_refusal_after_a_deletions_lost_answer_leaves_the_outcome_unknown(
    proxies: Proxies, account: str
) -> None:
    urls = proxies.faulty(lose_answer, *[revoke_token] * 99)
    with Client(urls, TOKEN) as client, pytest.raises(twinrun.Unavailable, match=r"unknown.*token"):
        client.delete(account)


def test_a_proxy_that_dies_with_a_deletion_leaves_the_outcome_unknown(account: str) -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    listener.settimeout(30)
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"

    def take_request_and_die() -> None:
        with listener.accept()[0] as connection, listener:
            assert connection.recv(65536).startswith(b"DELETE")

    with ThreadPoolExecutor() as pool, Client(url, TOKEN, timeout=3) as client:
        proxy = pool.submit(take_request_and_die)
        with pytest.raises(twinrun.Unavailable, match="the outcome is unknown"):
            client.delete(account)
        proxy.result()


def test_attempts_back_off_and_go_round_the_keepers_until_the_timeout(
    proxies: Proxies, account: str
) -> None:
    ports = []

    def hang_up(request: httpx.Request) -> httpx.Response:
        ports.append(request.url.port)
        raise httpx.ReadError("the connection broke")

    urls = proxies.faulty(*[hang_up] * 100)
    with Client(urls, TOKEN) as client, pytest.raises(twinrun.Unavailable, match="disconnected"):
        client.invoke(account, "deposit", {"amount": 7}, key="k", timeout=2)
    assert len(set(ports[:3])) == 3
    assert len(ports) < 20


def test_ten_thousand_payments_add_up_while_a_keeper_is_killed() -> None:
    payments, payers = 10_000, 16
    # Each client picks a keeper at random, and these start at the one that will die.
    clients = [Client(URLS, TOKEN, timeout=120) for _ in range(payers)]
    for payer, client in enumerate(clients):
        client._keepers.current = next(it for it in client._keepers.all if it.url == URLS[0])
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
    assert clients[0].get("account/shop") == State(payments, {"balance": total}, schema=1)
    for payer, client in enumerate(clients):
        spent = range(payer + 1, payments + 1, payers)
        expected = State(1 + len(spent), {"balance": 2**60 - sum(spent)}, schema=1)
        assert client.get(f"account/payer-{payer}") == expected
    feed = [
        it for page in clients[0].changes() for it in page.commits if it.entity == "account/shop"
    ]
    assert [it.version for it in feed] == list(range(1, payments + 1))
    assert sum(it.events[0]["amount"] for it in feed) == total


def test_a_refusal_says_nothing_of_an_earlier_attempt_whose_answer_was_lost(
    proxies: Proxies, account: str
) -> None:
    unknown = pytest.raises(twinrun.Unavailable, match="the outcome is unknown")
    with Client(proxies.faulty(lose_answer), TOKEN) as client, unknown:
        client.invoke(account, "deposit", {"amount": "no number"}, key="k")


def test_a_proxys_error_page_after_a_write_has_run_leads_to_a_resend(
    proxies: Proxies, account: str
) -> None:
    def show_error_page(request: httpx.Request) -> httpx.Response:
        direct.send(request)
        return httpx.Response(404, text="<h1>Not Found</h1>")

    with Client(proxies.faulty(direct.send, show_error_page)[-1], TOKEN) as client:
        assert client.get(account) is None
        assert client.invoke(account, "deposit", {"amount": 7}, key="k").version == 1
