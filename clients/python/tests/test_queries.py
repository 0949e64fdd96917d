"""Read-only handlers."""

import asyncio
import re

import pytest
from cluster import TOKEN, URLS

import twinrun
from twinrun import Client, Queried


def test_a_query_sees_the_latest_commit_and_makes_none(client: Client, account: str) -> None:
    amount = {"amount": 2**53 + 1}
    assert client.query(account, "covers", amount) == Queried(False, 0)
    client.invoke(account, "deposit", amount, key="k")
    assert client.query(account, "covers", {"amount": 2**53 + 2}) == Queried(False, 1)
    with pytest.raises(twinrun.Refused, match="no query"):
        client.query(account, "deposit", amount)

    async def ask() -> Queried:
        async with twinrun.AsyncClient(URLS, TOKEN) as other:
            return await other.query(account, "covers", amount)

    assert asyncio.run(ask()) == Queried(True, 1)


def test_a_query_takes_a_typed_handler_and_any_text(client: Client, account: str) -> None:
    covers = twinrun.Handler("covers", dict[str, int], bool)
    assert client.query(account, covers, {"amount": 1}) == Queried(False, 0)
    with pytest.raises(twinrun.Refused, match=re.escape("a+b &=%20é#")):
        client.query(account, covers, {"a+b &=%20é#": 1})
