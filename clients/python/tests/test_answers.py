"""Each kind of answer, from a healthy cluster."""

import asyncio
import itertools
import pickle
from typing import Any

import httpx
import pydantic
import pytest
from cluster import TOKEN, URLS, admin
from proxy import Proxies, direct

import twinrun
from twinrun import Client, State


def test_a_repeat_gives_the_same_commit_and_large_integers_stay_exact(
    client: Client, account: str
) -> None:
    amount = 2**53 + 1
    assert (client.get(account), client.recall(account, "k")) == (None, None)
    paid = client.invoke(account, "deposit", {"amount": amount}, key="k")
    assert (paid.result, paid.version) == ({"balance": amount}, 1)
    assert client.invoke(account, "deposit", {"amount": amount}, key="k") == paid
    assert client.recall(account, "k") == paid
    assert client.get(account) == State(1, {"balance": amount}, schema=1)


@pytest.mark.parametrize("name", ["a/b?c#d", "100% é+😀", "../x", " %2e%2e "])
def test_any_key_reaches_the_cluster_as_it_is(client: Client, name: str) -> None:
    client.invoke(f"account/payer {name}", "deposit", {"amount": 2}, key="funds")
    paid = client.invoke(f"account/payer {name}", "transfer", {"to": name, "amount": 2}, key=name)
    assert client.recall(f"account/payer {name}", name) == paid
    assert client.get(f"account/{name}") == State(1, {"balance": 2}, schema=1)


@pytest.mark.parametrize(
    ("entity", "key"), [("account/..", "k"), ("alice", "k"), ("account/a", "k\r\nx: y")]
)
def test_a_name_that_http_would_change_is_not_sent(client: Client, entity: str, key: str) -> None:
    with pytest.raises(ValueError, match="not"):
        client.invoke(entity, "deposit", {"amount": 1}, key=key)


def test_a_decline_gives_its_reason(client: Client, account: str) -> None:
    with pytest.raises(twinrun.Declined) as declined:
        client.invoke(account, "withdraw", {"amount": 1}, key="k")
    assert declined.value.reason == "insufficient_funds"
    assert pickle.loads(pickle.dumps(declined.value)).reason == "insufficient_funds"
    with pytest.raises(twinrun.KeyReused):
        client.invoke(account, "withdraw", {"amount": 2}, key="k")


def test_a_new_key_has_the_present_date_and_an_old_one_has_expired(
    client: Client, account: str
) -> None:
    key = twinrun.new_key()
    assert client.invoke(account, "deposit", {"amount": 1}, key=key) == client.recall(account, key)
    old = key.replace("dated_01", "dated_00")
    with pytest.raises(twinrun.KeyExpired):
        client.invoke(account, "deposit", {"amount": 1}, key=old)
    for ask in (client.recall, client.cancel):
        with pytest.raises(twinrun.KeyExpired):
            ask(account, old)


def test_a_deleted_account_takes_no_call(client: Client, account: str) -> None:
    client.invoke(account, "deposit", {"amount": 1}, key="in")
    for key in (None, "first"):
        with pytest.raises(twinrun.Declined):
            client.delete(account, key=key)
    client.invoke(account, "withdraw", {"amount": 1}, key="out")
    with pytest.raises(twinrun.Declined):
        client.delete(account, key="first")
    with pytest.raises(twinrun.Refused, match="new idempotency key"):
        client.delete(account)
    for key in ("second", "second", None):
        client.delete(account, key=key)
    assert [client.get(account), *client.get_all([account])] == [None, None]
    with pytest.raises(twinrun.EntityDeleted):
        client.invoke(account, "deposit", {"amount": 1}, key="new")
    with pytest.raises(twinrun.ReplyErased) as erased:
        client.recall(account, "in")
    assert erased.value.has_committed
    assert [commit.deleted for commit in client.history(account)] == [True]


def test_a_key_is_cancelled_unless_it_has_run(client: Client, account: str) -> None:
    paid = client.invoke(account, "deposit", {"amount": 1}, key="ran")
    assert [client.cancel(account, key) for key in ("ran", "a/b", "a/b")] == [False, True, True]
    assert client.recall(account, "ran") == paid
    with pytest.raises(twinrun.Cancelled):
        client.invoke(account, "deposit", {"amount": 1}, key="a/b")
    with pytest.raises(twinrun.Cancelled):
        client.recall(account, "a/b")
    assert client.get(account) == State(1, {"balance": 1}, schema=1)


def test_a_bounce_names_the_send_and_keeps_the_commit(client: Client, account: str) -> None:
    client.invoke("account/closed", "close", {}, key="close")
    client.invoke(account, "deposit", {"amount": 5}, key="funds")
    with pytest.raises(twinrun.Bounced, match="itself committed") as bounced:
        client.invoke(account, "transfer", {"to": "closed", "amount": 5}, key="k")
    assert isinstance(bounced.value, twinrun.AfterCommit)
    assert bounced.value.committed.result == {"balance": 0}
    assert [(it.to, it.reason) for it in bounced.value.sends] == [
        ("account/closed", "account_closed")
    ]


def test_a_send_that_cannot_commit_is_pending_at_the_timeout(client: Client, account: str) -> None:
    client.invoke(account, "deposit", {"amount": 5}, key="funds")
    admin("POST", "faults", {"node": "workers", "kind": "flip_write", "entity": "account/stuck"})
    with Client(URLS, TOKEN, timeout=4) as hasty:
        with pytest.raises(twinrun.Pending, match="itself committed") as pending:
            hasty.invoke(account, "transfer", {"to": "stuck", "amount": 5}, key="k")
        assert pending.value.committed.result == {"balance": 0}
        with pytest.raises(twinrun.AfterCommit):
            hasty.recall(account, "k", timeout=2)


def test_copies_that_never_agree_are_a_rejection(client: Client, account: str) -> None:
    admin("POST", "faults", {"node": "workers", "kind": "flip_write", "entity": account})
    with pytest.raises(twinrun.Rejected) as rejected:
        client.invoke(account, "deposit", {"amount": 1}, key="k")
    assert rejected.value.attempts == 4


def test_a_request_that_cannot_run_is_refused(client: Client, account: str) -> None:
    with pytest.raises(twinrun.Refused, match="amuont") as refused:
        client.invoke(account, "deposit", {"amuont": 1}, key="k")
    assert refused.value.code == "bad_request"
    with pytest.raises(twinrun.Refused, match="no entity type"):
        client.get("acount/a")
    with Client(URLS, "wrong") as stranger, pytest.raises(twinrun.Refused) as refused:
        stranger.get(account)
    assert refused.value.code == "unauthorized"


def test_the_asyncio_client_fails_over_and_gives_the_same_answers(account: str) -> None:
    async def pay() -> None:
        # No keeper serves anything under the second URL, and no answer from it passes the checks.
        for attempt in range(8):
            async with twinrun.AsyncClient([URLS[0], URLS[0] + "/nowhere"], TOKEN) as client:
                paid = await client.invoke(account, "deposit", {"amount": 1}, key=str(attempt))
                assert await client.recall(account, str(attempt)) == paid
                assert not await client.cancel(account, str(attempt))
                assert await client.get(account) == State(attempt + 1, paid.result, schema=1)

    asyncio.run(pay())


def test_the_spaces_round_a_key_reach_the_keeper(proxies: Proxies, account: str) -> None:
    seen: list[object] = []

    def note(request: httpx.Request) -> httpx.Response:
        seen.append(request.headers.get("twinrun-key-padding") or request.url.path.split("/")[-1])
        return direct.send(request)

    with Client(proxies.faulty(*[note] * 99), TOKEN) as client:
        paid = client.invoke(account, "deposit", {"amount": 1}, key=" k     ")
        assert client.recall(account, "k  ") == paid
        assert client.invoke(account, "deposit", {"amount": 1}, key="k") == paid
    assert set(seen) == {"1 5", "k  ", "deposit"}


def test_a_stored_invocation_is_the_same_request(client: Client, account: str) -> None:
    class Drawn(pydantic.BaseModel):
        amount: int = pydantic.Field(default_factory=itertools.count(5).__next__)

    async def repeat(stored: str) -> twinrun.Committed:
        async with twinrun.AsyncClient(URLS, TOKEN) as restarted:
            return await restarted.submit(twinrun.Invocation.from_json(stored))

    deposit: twinrun.Handler[Any, Any] = twinrun.Handler("deposit", Drawn, dict[str, int])
    invocation = client.prepare(account, deposit, {}, key="k")
    assert client.recall(account, "k") is None
    paid = client.submit(invocation, deposit)
    assert paid.result_json == '{"balance":5}'
    assert asyncio.run(repeat(invocation.to_json())) == paid
    with pytest.raises(twinrun.KeyReused, match="may have committed"):
        client.invoke(account, deposit, {}, key="k")


def test_a_history_takes_its_times_as_text(client: Client, account: str) -> None:
    client.invoke(account, "deposit", {"amount": 1}, key="k")
    assert len([*client.history(account, after="2020-01-01T00:00:00+01:00")]) == 1
    assert not [*client.history(account, before="2020-01-01T00:00:00Z")]
    with pytest.raises(twinrun.Refused, match="a time is written as"):
        next(client.history(account, after="yesterday"))


@pytest.mark.parametrize(("length", "code"), [(15_200, "bad_request"), (17_000, "too_large")])
def test_a_query_that_no_keeper_would_read_is_refused(
    client: Client, length: int, code: str
) -> None:
    with pytest.raises(twinrun.Refused) as refusal:
        client.query("account/a", "covers", "x" * length)
    assert refusal.value.code == code


def test_several_entities_are_read_in_the_order_given(client: twinrun.Client, account: str) -> None:
    amount, payee = 2**53 + 1, f"{account} é/?"
    client.invoke(account, "deposit", {"amount": amount}, key="funds")
    leg = {"to": payee.removeprefix("account/"), "amount": amount}
    client.invoke(account, "pay", {"legs": [leg]}, key="k")
    entities = [payee, "account/nobody", account]
    states = [State(1, {"balance": amount}, 1), None, State(2, {"balance": 0}, 1)]
    assert (client.get_all(entities), client.get_all([])) == (states, [])

    async def read() -> list[State | None]:
        async with twinrun.AsyncClient(URLS, TOKEN) as reader:
            return await reader.get_all(iter(entities))

    assert asyncio.run(read()) == states
    with pytest.raises(TypeError, match="several"):
        client.get_all(account)
    for bad in (["alice"], ["acount/alice"], [account] * 1001):
        with pytest.raises(twinrun.Refused):
            client.get_all(bad)
