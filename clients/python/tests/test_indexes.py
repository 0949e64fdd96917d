"""Lookups in indexes."""

import asyncio
from decimal import Decimal
from uuid import uuid4

import pytest
from cluster import TOKEN, URLS

import twinrun
from twinrun import Client, IndexEntry, IndexPage

WIDE = 2**64


def test_a_lookup_finds_a_range_in_pages_and_in_either_order(client: Client) -> None:
    merchant = f'{uuid4()} &+"é'
    slips = [f"slip/{uuid4()}" for _ in range(4)]
    for nth, slip in enumerate(slips):
        state = {"merchant": merchant, "status": "paid", "at": WIDE + nth}
        client.invoke(slip, "file", state, key="k")
    entries = [IndexEntry(it, [merchant, "paid", WIDE + nth]) for nth, it in enumerate(slips)]
    whole = IndexPage(entries, None, True, ["merchant", "status", "at"])
    assert client.lookup("slip", "by_merchant", merchant) == whole

    async def newest(cursor: str | None) -> IndexPage:
        async with twinrun.AsyncClient(URLS, TOKEN) as other:
            return await other.lookup(
                "slip",
                "by_merchant",
                merchant,
                "paid",
                start=Decimal(WIDE) + Decimal("0.5"),
                before=WIDE + 9,
                descending=True,
                limit=2,
                cursor=cursor,
            )

    first = asyncio.run(newest(None))
    second = asyncio.run(newest(first.next))
    assert (first.entries, second.entries, second.next) == (entries[:1:-1], [entries[1]], None)


def test_a_mistake_in_a_lookup_is_named(client: Client) -> None:
    with pytest.raises(twinrun.Refused, match="no index"):
        client.lookup("slip", "by_shop")
    with pytest.raises(twinrun.Refused, match="512 bytes"):
        client.lookup("slip", "by_merchant", "x" * 600)
    with pytest.raises(twinrun.Refused, match="URL over"):
        client.lookup("slip", "by_merchant", "x" * 60_000)
