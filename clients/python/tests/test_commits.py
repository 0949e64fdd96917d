"""An entity's history, and the change feed."""

import asyncio
import threading
from datetime import datetime, timedelta, timezone

import pytest
from cluster import TOKEN, URLS

import twinrun
from twinrun import Client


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
