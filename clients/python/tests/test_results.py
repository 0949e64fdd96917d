"""A result keeps its digits, and an error in reading it still shows the commit."""

import pickle
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from decimal import Decimal
from enum import Enum
from itertools import count
from typing import Annotated, Any

import httpx
import pydantic
import pytest
from cluster import TOKEN
from proxy import Proxies
from test_inputs import NOON, Side

from twinrun import AfterCommit, Client, Handler, UnexpectedResult
from twinrun._digests import digest

RATE = "1234567890.123456789012"


def echo(request: httpx.Request) -> httpx.Response:
    """Answers as a keeper would for a handler that returns its input."""
    body = b'{"copies":["result"],"result":%s,"version":1,"attempts":1}' % request.content
    bound = digest(f"{request.headers['twinrun-request-digest']}\n200\n{digest(body)}".encode())
    headers = {"content-digest": digest(body), "twinrun-answer-digest": bound}
    return httpx.Response(200, headers=headers, content=body)


@pytest.fixture
def echoing(proxies: Proxies) -> Iterator[Client]:
    with Client(proxies.faulty(*[echo] * 99), TOKEN) as client:
        yield client


def read(client: Client, kind: Any, text: str) -> Any:
    return client.invoke("till/a", Handler("echo", int, kind), text.encode(), key="k").result


def test_a_number_keeps_its_digits_without_a_handler(echoing: Client) -> None:
    cases = {RATE: Decimal(RATE), "1e400": Decimal("1e400"), "0.10": 0.1, "9" * 5000: 10**5000 - 1}
    cases |= {"9.99999999999999": 9.99999999999999, "1E-400": Decimal("1e-400")}
    cases |= {
        "9.007199254740993": 9.007199254740993,
        "9.000000000000003": Decimal("9.000000000000003"),
    }
    for text, number in cases.items():
        done = echoing.invoke("till/a", "echo", text.encode(), key="k")
        assert (done.result, type(done.result), done.result_json) == (number, type(number), text)


class Receipt(pydantic.BaseModel, strict=True):
    side: Side
    at: datetime
    legs: tuple[int, float]
    rate: Decimal
    number: int = pydantic.Field(default_factory=count().__next__)


def test_a_handlers_result_keeps_its_digits_even_if_its_model_is_strict(echoing: Client) -> None:
    assert read(echoing, Decimal, RATE) == Decimal(RATE)
    text = f'{{"side":"buy","at":"{NOON.isoformat()}","legs":[{2**70},0.1],"rate":{RATE}}}'
    got = read(echoing, Receipt, text)
    assert (got.side, got.at, got.legs, got.rate) == (Side.BUY, NOON, (2**70, 0.1), Decimal(RATE))
    with pytest.raises(UnexpectedResult, match="legs"):
        read(echoing, Receipt, text.replace("0.1]", '"0.1"]'))


class Paid(pydantic.BaseModel):
    details: pydantic.JsonValue
    fee: Decimal


class Unpaid(pydantic.BaseModel):
    reason: str | None = None


def test_a_fraction_reaches_its_type_as_a_float_unless_that_would_drop_a_digit(
    echoing: Client,
) -> None:
    for fee in ("0.1", "12.50", RATE):
        paid = read(echoing, Paid | Unpaid, f'{{"details":{{"rate":1.5}},"fee":{fee}}}')
        assert (type(paid), paid.details, str(paid.fee)) == (Paid, {"rate": 1.5}, fee)
    assert read(echoing, Enum("Vat", {"standard": 0.19}), "0.19").name == "standard"


def test_any_error_of_a_validator_still_shows_the_commit(echoing: Client) -> None:
    faulty = Annotated[int, pydantic.AfterValidator(lambda it: 1 / it)]
    with pytest.raises(AfterCommit, match="itself committed") as raised:
        read(echoing, faulty, "0")
    assert pickle.loads(pickle.dumps(raised.value)).committed.result_json == "0"


class WithNoOutcome(pydantic.BaseModel):
    outcome: Enum("Outcome", {"settled": "settled", "absent": None})  # type: ignore[valid-type]


class WithOtherName(pydantic.BaseModel, extra="forbid"):
    balance: int = pydantic.Field(0, alias="available")


@pytest.mark.parametrize(
    ("kind", "result"), [(WithNoOutcome, '{"outcome":"paid"}'), (WithOtherName, '{"balance":95}')]
)
def test_a_result_that_does_not_fit_is_not_read_as_another(
    echoing: Client, kind: Any, result: str
) -> None:
    """Pydantic 2.13 takes both as JSON, and gives `absent` and a balance of 0."""
    with pytest.raises(UnexpectedResult):
        read(echoing, kind, result)


Waiting = Enum("Waiting", {"pending": "pending", "absent": None})
Ended = Enum("Ended", {"paid": "paid"})


class StrictUnion(pydantic.BaseModel, strict=True):
    outcome: Waiting | Ended


def test_a_strict_union_is_not_read_as_another_member(echoing: Client) -> None:
    """As JSON, pydantic 2.13 reads it as `Waiting.absent`. An error is as good as the truth."""
    with suppress(UnexpectedResult):
        assert read(echoing, StrictUnion, '{"outcome":"paid"}').outcome is Ended.paid


class Settled(pydantic.BaseModel, strict=True):
    at: datetime


def test_a_strict_member_of_a_union_is_not_passed_over_for_a_looser_one(echoing: Client) -> None:
    got = read(echoing, list[Settled | Unpaid], f'[{{}},{{"at":"{NOON.isoformat()}"}}]')
    assert got == [Unpaid(), Settled(at=NOON)]
