"""An entity's history, and the change feed."""

import asyncio
import threading
from datetime import datetime, timedelta, timezone

import httpx
import pytest
from cluster import TOKEN, URLS
from proxy import Proxies, direct

import twinrun
from twinrun import Client
from twinrun._digests import digest


def test_history_is_paged_from_the_newest_commit_or_from_a_time(
    client: Client, account: str
) -> None:
    for number in range(5):
        client.invoke(account, "deposit", {"amount": 2**53 + 1}, key=f"k{number}")
    commits = list(client.history(account, page_size=2))
    assert [it.idempotency_key for it in commits] == ["k4", "k3", "k2", "k1", "k0"]
    assert commits[-1].events == [{"amount": 2**53 + 1, "balance": 2**53 + 1}]
    before = commits[1].at.astimezone(timezone(timedelta(hours=9)))
    assert list(client.history(account, before=before, page_size=2)) == commits[2:]
    period = client.history(account, after=commits[3].at, before=before, order="oldest", whole=True)
    assert list(period) == [commits[3], commits[2]]
    assert {it.origin for it in commits} == {account}
    assert list(client.history("account/nobody")) == []
    with pytest.raises(ValueError, match="zone"):
        next(client.history(account, before=datetime(2027, 1, 1)))


def test_the_feed_resumes_from_a_cursor_and_waits_for_news(client: Client, account: str) -> None:
    client.invoke(account, "deposit", {"amount": 1}, key="old")
    pages = list(client.changes(page_size=3))
    assert [it.version for page in pages for it in page.commits if it.entity == account] == [1]

    # The deposit comes after the first wait has ended with an empty page.
    with Client(URLS, TOKEN, timeout=1) as hasty:
        threading.Timer(
            1.5, client.invoke, [account, "deposit", {"amount": 1}], {"key": "new"}
        ).start()
        feed = hasty.changes(pages[-1].cursor, follow=True)
        news = next(it for page in feed for it in page.commits if it.entity == account)
    assert (news.version, news.idempotency_key) == (2, "new")


def test_the_feed_starts_at_a_time_and_keeps_to_a_type(client: Client, account: str) -> None:
    for key in "ab":
        client.invoke(account, "deposit", {"amount": 1}, key=key)
    latest = next(client.history(account))
    pages = client.changes(since=latest.at, entity_type="account", page_size=1)
    assert [it for page in pages for it in page.commits if it.entity == account] == [latest]
    assert list(client.changes(entity_type="card", page_size=1)) == []
    assert all(it.entity != account for page in client.changes(since="now") for it in page.commits)


def test_a_feed_that_starts_now_has_a_cursor_before_it_waits(
    client: Client, proxies: Proxies, account: str
) -> None:
    waits = []

    def note_wait(request: httpx.Request) -> httpx.Response:
        waits.append(request.headers.get("prefer"))
        return direct.send(request)

    with Client(proxies.faulty(note_wait), TOKEN) as reader:
        [quiet] = reader.changes(since="now", entity_type="card")
    assert quiet.commits == []
    with Client(proxies.faulty(note_wait), TOKEN) as reader:
        start = next(reader.changes(since="now", follow=True))
    assert waits == [None, None]
    client.invoke(account, "deposit", {"amount": 1}, key="k")
    assert account in [it.entity for page in client.changes(start.cursor) for it in page.commits]


def test_a_reader_of_a_quiet_type_gets_a_cursor_past_the_commits_of_others(
    client: Client, account: str
) -> None:
    [start] = client.changes(since="now", entity_type="card")
    client.invoke(account, "deposit", {"amount": 1}, key="k")

    async def read() -> list[twinrun.Changes]:
        async with twinrun.AsyncClient(URLS, TOKEN) as other:
            return [page async for page in other.changes(start.cursor)]

    for pages in (list(client.changes(start.cursor)), asyncio.run(read())):
        assert [page.commits for page in pages] == [[]]
        assert pages[0].cursor != start.cursor


def test_a_feed_that_is_not_followed_ends_although_commits_keep_coming(
    client: Client, account: str
) -> None:
    cursor = next(client.changes(since="now")).cursor
    client.invoke(account, "deposit", {"amount": 1}, key="first")
    for number, _ in enumerate(client.changes(cursor)):
        assert number < 20
        client.invoke(account, "deposit", {"amount": 1}, key=str(number))


def test_a_history_that_is_cut_is_not_whole(proxies: Proxies, account: str) -> None:
    def cut(request: httpx.Request) -> httpx.Response:
        body = b'{"commits": [], "next": null, "more": false, "missing_through": 7}'
        bound = f"{request.headers['twinrun-request-digest']}\n200\n{digest(body)}"
        headers = {"content-digest": digest(body), "twinrun-answer-digest": digest(bound.encode())}
        return httpx.Response(200, headers=headers, content=body)

    with Client(proxies.faulty(*[cut] * 9), TOKEN) as client:
        assert list(client.history(account)) == []
        with pytest.raises(twinrun.HistoryCut, match="up to 7"):
            next(client.history(account, whole=True))


def test_the_asyncio_client_lists_the_same_commits(client: Client, account: str) -> None:
    for key in "abc":
        client.invoke(account, "deposit", {"amount": 1}, key=key)

    async def check() -> None:
        async with twinrun.AsyncClient(URLS, TOKEN) as other:
            history = [it async for it in other.history(account, page_size=2)]
            feed = [it async for page in other.changes(page_size=5) for it in page.commits]
        assert [it.version for it in history] == [3, 2, 1]
        assert [it for it in feed if it.entity == account] == history[::-1]

    asyncio.run(check())


def test_an_entity_is_in_one_part_of_the_feed(client: Client, account: str) -> None:
    start = next(client.changes(since="now")).cursor
    client.invoke(account, "deposit", {"amount": 1}, key="k")
    pages = [page for nth in (1, 2, 3) for page in client.changes(start, part=f"{nth}/3")]
    assert [it.version for page in pages for it in page.commits if it.entity == account] == [1]
    with pytest.raises(twinrun.Refused, match="follows the part"):
        next(client.changes(pages[0].cursor, part="1/4"))
