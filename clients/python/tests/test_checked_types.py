"""Calls with the types of a handler's input and result."""

import json
import os
import string
import subprocess
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pydantic
import pytest
from cluster import TOKEN, URLS
from proxy import direct
from typing_extensions import TypedDict

from twinrun import Client, Handler, UnexpectedResult
from twinrun._operations import invoke

# Under `--strict`, mypy fails on an `ignore` that is not needed.
TYPED_PROGRAM = """
import sys
from typing import assert_type

import twinrun
from ledger import InputAmount, InputChange, InputClose, ResultBalance

url, token, account = sys.argv[1:]
deposit = twinrun.Handler("deposit", InputChange, ResultBalance)
with twinrun.Client(url, token) as client:
    change = InputChange(amount=InputAmount(2**53 + 1))
    paid = client.invoke(account, deposit, change, key="k")
    assert_type(paid.result, ResultBalance)
    assert paid.result == ResultBalance.model_validate({"balance": 2**53 + 1})
    assert client.invoke(account, "deposit", change, key="k").version == 1
    try:
        client.invoke(account, deposit, InputClose(), key="wrong")  # type: ignore[misc]
    except ValueError:
        assert client.recall(account, "wrong") is None
    else:
        sys.exit("an input of another type was sent")
"""


@dataclass
class Change:
    amount: int


def test_generated_models_pass_mypy_and_make_a_payment(tmp_path: Path, account: str) -> None:
    api = direct.get(f"{URLS[-1]}/v1/openapi.json", headers={"authorization": f"Bearer {TOKEN}"})
    (tmp_path / "api.json").write_bytes(api.content)
    (tmp_path / "pay.py").write_text(TYPED_PROGRAM)
    generate = "--input api.json --use-annotated --set-default-enum-member --output ledger.py"
    for command in (
        ["-m", "datamodel_code_generator", *generate.split()],
        ["-m", "mypy", "--strict", f"--cache-dir={os.devnull}", "pay.py"],
        ["pay.py", URLS[-1], TOKEN, account],
    ):
        subprocess.run([sys.executable, *command], cwd=tmp_path, check=True)


def test_a_result_of_another_type_still_says_that_it_committed(
    client: Client, account: str
) -> None:
    with pytest.raises(UnexpectedResult, match="committed") as unexpected:
        client.invoke(account, Handler("deposit", Change, Change), Change(1), key="k")
    assert unexpected.value.committed.result == {"balance": 1}


class Order(pydantic.BaseModel):
    steps: list[str]
    tags: dict[int, list[frozenset[str]]]


def test_a_set_is_sent_in_the_same_order_by_every_process() -> None:
    letters = list(string.ascii_lowercase)
    order = Order(steps=letters[::-1], tags={1: [frozenset(letters)]})
    handlers: list[str | Handler[Order, Order]] = ["order", Handler("order", Order, Order)]
    for handler in handlers:
        sent = json.loads(invoke("till/a", handler, order, "k").body)
        assert sent == {"steps": letters[::-1], "tags": {"1": [letters]}}


class Plan(pydantic.BaseModel, frozen=True):
    instalments: set[int]
    limits: list[frozenset[int]]
    days: set[int]

    @pydantic.field_serializer("instalments", when_used="json")
    def smallest_first(self, amounts: set[int]) -> list[int]:
        return sorted(amounts)

    @pydantic.field_serializer("limits", when_used="json")
    def least_and_most(self, limits: list[frozenset[int]]) -> list[list[int]]:
        return [[min(it), max(it)] for it in limits]

    @pydantic.computed_field
    def reminders(self) -> set[int]:
        return set(self.days)


def test_a_set_keeps_the_order_that_its_own_serializer_gives_it() -> None:
    plan = Plan(instalments={5, 20, 100}, limits=[frozenset({50, 200, 1000})], days={7, 8})
    handlers: list[str | Handler[Plan, Plan]] = ["plan", Handler("plan", Plan, Plan)]
    for handler in handlers:
        assert json.loads(invoke("till/a", handler, plan, "k").body) == {
            "instalments": [5, 20, 100],
            "limits": [[50, 1000]],
            "days": [7, 8],
            "reminders": [7, 8],
        }


class Labels(pydantic.BaseModel):
    tags: set[str]
    names: list[str]

    @pydantic.field_serializer("tags")
    def lowered(self, tags: set[str]) -> set[str]:
        return {it.lower() for it in tags}

    @pydantic.field_serializer("names", when_used="json")
    def distinct(self, names: list[str]) -> dict[str, object]:
        return {"all": names, "distinct": frozenset(names)}


class Parcel(pydantic.BaseModel):
    labels: list[Labels]


def test_a_set_that_a_serializer_builds_is_sorted() -> None:
    letters = list(string.ascii_lowercase)
    parcel = Parcel(labels=[Labels(tags=set(string.ascii_uppercase), names=letters[::-1])])
    handlers: list[str | Handler[Parcel, Parcel]] = ["ship", Handler("ship", Parcel, Parcel)]
    for handler in handlers:
        [sent] = json.loads(invoke("till/a", handler, parcel, "k").body)["labels"]
        assert sent == {"tags": letters, "names": {"all": letters[::-1], "distinct": letters}}


class Leg(pydantic.BaseModel, frozen=True):
    to: str | pydantic.SecretStr


class Split(pydantic.BaseModel):
    note: str = pydantic.Field("", exclude=True)
    legs: set[Leg] = pydantic.Field(serialization_alias="Legs")


def test_a_set_of_models_is_sorted_and_checked_too() -> None:
    split = Split(note="", legs={Leg(to=name) for name in string.ascii_lowercase})
    handlers: list[str | Handler[Split, Split]] = ["split", Handler("split", Split, Split)]
    for handler in handlers:
        sent = json.loads(invoke("till/a", handler, split, "k").body)
        assert sent == {"Legs": [{"to": name} for name in string.ascii_lowercase]}
        with pytest.raises(TypeError, match="mask"):
            invoke("till/a", handler, Split(note="", legs={Leg(to=pydantic.SecretStr("a"))}), "k")


class Payout(pydantic.BaseModel):
    destination: pydantic.SecretStr | None = None
    notes: dict[str, Any] = {}


class RevealedPayout(Payout):
    @pydantic.field_serializer("destination", when_used="json")
    def reveal(self, secret: pydantic.SecretStr) -> str:
        return secret.get_secret_value()


def test_a_value_that_pydantic_would_replace_is_not_sent() -> None:
    secret = pydantic.SecretStr("DE89")
    handlers: list[str | Handler[Payout, Payout]] = ["pay", Handler("pay", Payout, Payout)]
    for handler in handlers:
        for masked in (Payout(destination=secret), Payout(notes={"to": [secret]})):
            with pytest.raises(TypeError, match="mask"):
                invoke("account/a", handler, masked, "k")
        with pytest.raises(ValueError, match="JSON"):
            invoke("account/a", handler, Payout(notes={"rate": float("inf")}), "k")
    sent = invoke("account/a", "pay", RevealedPayout(destination=secret), "k").body
    assert json.loads(sent)["destination"] == "DE89"


def sent_by_both(kind: Any, body: object) -> Iterator[Any]:
    """What is sent for a handler's name, and for a `Handler` with this input."""
    handlers: list[str | Handler[Any, Any]] = ["pay", Handler("pay", kind, int)]
    for handler in handlers:
        try:
            yield json.loads(invoke("till/a", handler, body, "k").body)
        except (TypeError, ValueError) as error:
            yield error


def assert_refused(kind: Any, body: object, cause: str) -> None:
    for sent in sent_by_both(kind, body):
        assert isinstance(sent, Exception)
        assert cause in str(sent)


class Price(pydantic.BaseModel, frozen=True):
    amount: int = pydantic.Field(serialization_alias="Amount")


class ForeignPrice(Price, frozen=True):
    currency: str


class CachedPrice(Price, frozen=True):
    shown: str = pydantic.Field("", exclude=True)


@dataclass
class ForeignChange(Change):
    currency: str


class Basket(pydantic.BaseModel):
    prices: dict[str, list[Price]] = {}
    distinct: set[Price] = set()
    change: Change | None = None
    either: Price | ForeignPrice | None = None
    anything: Any = None


def test_a_field_that_a_subclass_adds_is_not_dropped() -> None:
    yen = ForeignPrice(amount=5, currency="JPY")
    assert_refused(Basket, Basket(prices={"a": [Price(amount=1), yen]}), "currency")
    assert_refused(Basket, Basket(distinct={Price(amount=1), yen}), "currency")
    assert_refused(Basket, Basket(change=ForeignChange(5, "JPY")), "currency")
    with pytest.raises(TypeError, match="currency"):
        invoke("till/a", Handler("pay", Price, int), yen, "k")
    whole = Basket(prices={"a": [CachedPrice(amount=1, shown="1")]}, either=yen, anything=yen)
    for sent in sent_by_both(Basket, whole):
        assert sent["either"] == sent["anything"] == {"Amount": 5, "currency": "JPY"}


class Fee(TypedDict):
    amount: int


class Open(pydantic.BaseModel, extra="allow", defer_build=True):
    price: Price


def test_a_key_that_the_input_s_type_lacks_is_not_dropped() -> None:
    yen = {"amount": 5, "currency": "JPY"}
    cases: list[tuple[Any, object]] = [(Fee, yen), (list[Price], [yen]), (Open, {"price": yen})]
    for kind, body in cases:
        with pytest.raises(ValueError, match="currency"):
            invoke("till/a", Handler("pay", kind, int), body, "k")
    sent = invoke("till/a", Handler("pay", Open, int), {"price": {"amount": 5}, "note": 1}, "k")
    assert json.loads(sent.body) == {"price": {"Amount": 5}, "note": 1}


class Payees(pydantic.BaseModel):
    secrets: Iterable[pydantic.SecretStr] | None = None
    amounts: Iterable[int] | None = None


class LazyPayees(pydantic.BaseModel):
    names: list[str]

    @pydantic.field_serializer("names")
    def hidden(self, names: list[str]) -> Iterable[pydantic.SecretStr]:
        return map(pydantic.SecretStr, names)


def test_an_iterable_is_sent_neither_masked_nor_used_up() -> None:
    assert_refused(Payees, Payees(secrets=[pydantic.SecretStr("DE89")]), "only once")
    assert_refused(Payees, Payees(amounts=[1, 2]), "only once")
    assert_refused(LazyPayees, LazyPayees(names=["DE89"]), "mask")


class Tagged(pydantic.BaseModel):
    tags: set[str]

    @pydantic.field_serializer("tags")
    def side_by_side(self, tags: set[str]) -> dict[str, list[object]]:
        return {"names": list(tags), "codes": [ord(it) for it in tags]}


def test_a_serializer_that_lists_a_set_finds_it_in_a_fixed_order() -> None:
    letters = list(string.ascii_lowercase)
    for sent in sent_by_both(Tagged, Tagged(tags=set(letters))):
        assert sent == {"tags": {"names": letters, "codes": list(map(ord, letters))}}


def test_a_set_that_a_serializer_builds_under_any_is_sorted() -> None:
    letters = list(string.ascii_lowercase)
    labels = Labels(tags=set(string.ascii_uppercase), names=letters[::-1])
    for sent in sent_by_both(Basket, Basket(anything={"labels": [labels]})):
        assert sent["anything"]["labels"] == [
            {"tags": letters, "names": {"all": letters[::-1], "distinct": letters}}
        ]


DISTINCT_PROGRAM = """
import string, pydantic
from twinrun._operations import invoke

class Names(pydantic.BaseModel):
    names: list[str]

    @pydantic.field_serializer("names")
    def distinct(self, names):
        return list(set(names))

print(invoke("till/a", "pay", Names(names=list(string.ascii_lowercase)), "k").body)
"""


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the client never sees that set")
def test_a_set_that_a_serializer_both_builds_and_lists_is_the_same_in_every_process() -> None:
    command = [sys.executable, "-c", DISTINCT_PROGRAM]
    first, second = (
        subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": seed}) for seed in "12"
    )
    assert first == second


class Scaled(Price, frozen=True):
    note: str = ""

    @pydantic.field_serializer("amount")
    def in_cents(self, amount: int, info: Any) -> int:
        return amount * int(info.context["scale"])

    def model_dump(self, **options: Any) -> dict[str, Any]:
        return super().model_dump(context={"scale": 100}, exclude={"note"}, **options)


class Hexed(pydantic.BaseModel, ser_json_bytes="hex"):
    account: bytes
    tags: list[str]

    @pydantic.field_serializer("account")
    def padded(self, account: bytes) -> bytes:
        return account.rjust(3, b"\0")

    @pydantic.field_serializer("tags")
    def distinct(self, tags: list[str]) -> set[str]:
        return set(tags)


def test_the_checks_refuse_no_model_that_its_own_dump_can_write() -> None:
    assert json.loads(invoke("till/a", "pay", Scaled(amount=3), "k").body) == {"Amount": 300}
    letters = list(string.ascii_lowercase)
    for sent in sent_by_both(Hexed, Hexed(account=b"\xff\xfe", tags=letters)):
        assert sent == {"account": "00fffe", "tags": letters}


class Payroll(pydantic.BaseModel):
    payees: set[str]
    listed: set[str]

    @pydantic.field_serializer("listed")
    def as_it_is(self, names: set[str]) -> set[str]:
        return names

    @pydantic.computed_field
    def again(self) -> set[str]:
        return self.payees

    @pydantic.computed_field
    def lengths(self) -> list[int]:
        return [len(it) for it in self.payees]


def test_a_set_is_sent_in_the_order_in_which_serializers_found_it() -> None:
    # Their `repr` and their JSON sort in different orders.
    names = {"Ann", "Bo", "O'Neil", "\u00c9mile"}
    for sent in sent_by_both(Payroll, Payroll(payees=names, listed=names)):
        for column in ("payees", "listed", "again"):
            assert [len(it) for it in sent[column]] == sent["lengths"]


class Run(pydantic.BaseModel):
    names: list[str]

    @pydantic.computed_field
    def payees(self) -> set[str]:
        return set(self.names)

    @pydantic.computed_field
    def codes(self) -> list[int]:
        return [ord(it) for it in set(self.names)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the client never sees that set")
def test_two_columns_of_a_set_that_the_model_builds_stay_paired() -> None:
    for sent in sent_by_both(Run, Run(names=list(string.ascii_lowercase))):
        assert list(map(ord, sent["payees"])) == sent["codes"]
