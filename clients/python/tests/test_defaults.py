"""Plain data is refused if a repeat of the call might fill it in differently."""

import threading
from contextlib import suppress
from datetime import date
from itertools import count
from typing import Annotated, Any, Literal, NotRequired

import pydantic
import pytest
from test_validators import sent
from typing_extensions import TypedDict

from twinrun import Handler

DAY = date(2026, 1, 1)


def assert_refused(kind: Any, body: object, naming: str = "") -> None:
    with pytest.raises(ValueError, match=f"(?s)when the call is repeated.*{naming}"):
        Handler("pay", kind, int).encode(body)


class Dated(pydantic.BaseModel):
    amount: int = 5
    day: date = pydantic.Field(default_factory=date.today)


class DatedEntries(TypedDict):
    amount: int
    day: NotRequired[Annotated[date, pydantic.Field(default_factory=date.today)]]


@pytest.mark.parametrize("kind", [Dated, DatedEntries])
def test_a_default_that_changes_only_tomorrow_is_refused_today(kind: Any) -> None:
    assert_refused(kind, {"amount": 5})
    assert_refused(list[kind], [Dated() if kind is Dated else {"amount": 5}, {"amount": 5}])
    assert sent(kind, {"amount": 5, "day": DAY}) == {"amount": 5, "day": "2026-01-01"}


def test_a_model_that_has_drawn_its_default_is_sent() -> None:
    dated = Dated()
    meant = {"amount": 5, "day": dated.day.isoformat()}
    assert [sent(Dated, dated)] == sent(list[Dated], [dated]) == [meant]


@pytest.mark.parametrize(
    "factory",
    [count().__next__, lambda: date.today(), Dated],
)
def test_the_refusal_names_the_field(factory: Any) -> None:
    stamp: Any = pydantic.Field(default_factory=factory)
    assert_refused(pydantic.create_model("Stamped", stamp=(Any, stamp)), {}, naming="stamp")


def test_a_validator_that_gives_another_value_each_time_is_refused() -> None:
    numbers = count()

    class Numbered(pydantic.BaseModel):
        number: int

        @pydantic.model_validator(mode="before")
        @classmethod
        def numbered(cls, given: Any) -> Any:
            return {"number": next(numbers)} | given

    assert_refused(Numbered, {})
    assert sent(Numbered, {"number": 7}) == {"number": 7}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the date is the same twice today")
def test_a_validator_that_reads_the_date_does_not_change_tomorrows_repeat() -> None:
    today = DAY

    class Stamped(pydantic.BaseModel):
        day: date

        @pydantic.model_validator(mode="before")
        @classmethod
        def stamped(cls, given: Any) -> Any:
            return {"day": today} | given

    # A refusal would be as good.
    with suppress(ValueError):
        first = sent(Stamped, {})
        today = DAY.replace(day=2)
        assert sent(Stamped, {}) == first


class Options(pydantic.BaseModel):
    notes: list[str] = pydantic.Field(default_factory=list)


class Order(pydantic.BaseModel):
    kind: Literal["order"]
    currency: str = "EUR"
    days: list[int] = pydantic.Field(default_factory=lambda: [1, 15])
    options: Options = pydantic.Field(default_factory=Options)
    lock: Any = pydantic.Field(default_factory=threading.Lock, exclude=True)


class Refund(Dated):
    kind: Literal["refund"]


def test_defaults_that_are_constant_or_not_sent_are_filled_in() -> None:
    meant = {"kind": "order", "currency": "EUR", "days": [1, 15], "options": {"notes": []}}
    assert sent(Order, {"kind": "order"}) == sent(Refund | Order, {"kind": "order"}) == meant
    assert_refused(Refund | Order, {"kind": "refund"})


class WithInit(Dated):
    def __init__(self, **fields: Any) -> None:
        super().__init__(**fields)


def test_a_models_own_init_hides_neither_a_default_nor_an_extra_key() -> None:
    assert_refused(WithInit, {"amount": 5}, naming="day")
    assert_refused(WithInit, {"day": DAY, "currency": "JPY"}, naming="currency")
    assert sent(WithInit, {"day": DAY}) == {"amount": 5, "day": "2026-01-01"}


@pytest.mark.parametrize("kind", [list[str], dict[str, int], bytes])
def test_an_empty_collection_is_a_constant_default_however_it_is_named(kind: Any) -> None:
    model = pydantic.create_model("Tagged", tags=(kind, pydantic.Field(default_factory=kind)))
    assert sent(model, {}) == model().model_dump(mode="json")
