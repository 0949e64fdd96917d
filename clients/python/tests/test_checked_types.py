"""Calls with the types of a handler's input and result."""

import io
import json
import os
import runpy
import string
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from enum import Enum
from functools import cached_property
from itertools import count
from pathlib import Path
from typing import Annotated, Any

import pydantic
import pydantic_core
import pytest
from cluster import TOKEN, URLS
from proxy import direct
from typing_extensions import TypedDict

from twinrun import Client, Committed, Handler, UnexpectedResult
from twinrun._operations import invoke

# The manual's command.
GENERATE = [
    *("-m", "datamodel_code_generator", "--input", "api.json", "--output", "ledger.py"),
    *("--use-annotated", "--set-default-enum-member", "--use-missing-sentinel"),
]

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
    for command in (
        GENERATE,
        ["-m", "mypy", "--strict", f"--cache-dir={os.devnull}", "pay.py"],
        ["pay.py", URLS[-1], TOKEN, account],
    ):
        subprocess.run([sys.executable, *command], cwd=tmp_path, check=True)


def test_a_generated_model_sends_null_only_where_it_was_given(tmp_path: Path) -> None:
    tags, limit = {"type": "array", "items": {"type": "string"}}, {"type": ["integer", "null"]}
    update = {"type": "object", "properties": {"tags": tags, "limit": limit}}
    api = {"openapi": "3.1.0", "paths": {}, "components": {"schemas": {"Update": update}}}
    (tmp_path / "api.json").write_text(json.dumps(api))
    subprocess.run([sys.executable, *GENERATE], cwd=tmp_path, check=True)
    generated = runpy.run_path(str(tmp_path / "ledger.py"))
    kind = generated["Update"]
    kind.model_rebuild(_types_namespace=generated)
    for fields in ({}, {"limit": None}, {"tags": ["a"], "limit": 5}):
        # A caller may save its request, and repeat it after a restart.
        for body in (kind(**fields), kind.model_validate_json(kind(**fields).model_dump_json())):
            assert [*sent_by_both(kind, body)] == [fields] * 2


def test_a_result_of_another_type_still_says_that_it_committed(
    client: Client, account: str
) -> None:
    with pytest.raises(UnexpectedResult, match="committed") as unexpected:
        client.invoke(account, Handler("deposit", Change, Change), Change(1), key="k")
    assert unexpected.value.committed.result == {"balance": 1}


class Order(pydantic.BaseModel, extra="allow"):
    tags: dict[int, list[frozenset[str]]] = {}
    either: list[int] | set[int] = []
    anything: Any = None
    seen: set[str] = pydantic.Field(set(), exclude=True)


def test_a_set_that_would_be_sent_in_the_order_of_its_hashes_is_refused() -> None:
    two = frozenset("ab")
    for fields in ({"tags": {1: [two]}}, {"either": {0, 8}}, {"anything": [two]}, {"extra": two}):
        assert_refused(Order, Order.model_validate(fields), "no fixed order")
    order = Order(tags={1: [frozenset(), frozenset("a")]}, either=[8, 0], seen=set(two))
    expected = {"tags": {"1": [[], ["a"]]}, "either": [8, 0], "anything": None}
    assert [*sent_by_both(Order, order)] == [expected] * 2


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
    plan = Plan(instalments={5, 20, 100}, limits=[frozenset({50, 200, 1000})], days={7})
    handlers: list[str | Handler[Plan, Plan]] = ["plan", Handler("plan", Plan, Plan)]
    for handler in handlers:
        assert json.loads(invoke("till/a", handler, plan, "k").body) == {
            "instalments": [5, 20, 100],
            "limits": [[50, 1000]],
            "days": [7],
            "reminders": [7],
        }
    assert_refused(Plan, Plan(instalments={5, 20}, limits=[], days={7, 8}), "no fixed order")


class Leg(pydantic.BaseModel, frozen=True):
    to: str | pydantic.SecretStr


class Split(pydantic.BaseModel):
    note: str = pydantic.Field("", exclude=True)
    legs: set[Leg] = pydantic.Field(serialization_alias="Legs")


def test_a_set_of_models_is_checked_too() -> None:
    assert_refused(Split, Split(note="", legs={Leg(to="a"), Leg(to="b")}), "no fixed order")
    split = Split(note="", legs={Leg(to="a")})
    handlers: list[str | Handler[Split, Split]] = ["split", Handler("split", Split, Split)]
    for handler in handlers:
        sent = json.loads(invoke("till/a", handler, split, "k").body)
        assert sent == {"Legs": [{"to": "a"}]}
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


def test_a_nested_key_is_not_dropped_by_a_pydantic_that_always_reuses_validators(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    make = pydantic_core.SchemaValidator
    monkeypatch.setattr(pydantic_core, "SchemaValidator", lambda it, config: make(it, config))
    handler: Handler[Any, int] = Handler("pay", Basket, int)
    with pytest.raises(ValueError, match="currency"):
        invoke("till/a", handler, {"prices": {"a": [{"amount": 5, "currency": "JPY"}]}}, "k")
    assert Price.__pydantic_complete__


class Side(Enum):
    BUY = "buy"


NOON = datetime(2026, 1, 1, 12)


def test_keys_that_are_the_same_in_json_are_not_merged() -> None:
    assert_refused(Basket, Basket(anything={1: 5, "1": 7}), "two keys")
    for key, text in ((Side.BUY, "buy"), (True, "true"), (NOON, "2026-01-01T12:00:00")):
        assert_refused(Basket, Basket(anything={key: 1, text: 2}), "two keys")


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
    def distinct(self, tags: list[str]) -> list[str]:
        return sorted(set(tags))


def test_the_checks_refuse_no_model_that_its_own_dump_can_write() -> None:
    assert json.loads(invoke("till/a", "pay", Scaled(amount=3), "k").body) == {"Amount": 300}
    letters = list(string.ascii_lowercase)
    for sent in sent_by_both(Hexed, Hexed(account=b"\xff\xfe", tags=letters)):
        assert sent == {"account": "00fffe", "tags": letters}


class Run(pydantic.BaseModel):
    names: list[str]

    @pydantic.computed_field
    def payees(self) -> set[str]:
        return set(self.names)

    @pydantic.computed_field
    def codes(self) -> list[int]:
        return [ord(it) for it in set(self.names)]


def test_a_set_that_the_model_builds_is_refused_too() -> None:
    assert_refused(Run, Run(names=["a", "b"]), "no fixed order")


class Share(pydantic.BaseModel):
    parent: Any = pydantic.Field(default=None, exclude=True, repr=False)

    @pydantic.computed_field
    def codes(self) -> list[int]:
        return [ord(it) for it in self.parent.payees]


class Shares(pydantic.BaseModel):
    shares: list[Share]
    payees: list[str]


def test_an_excluded_field_may_link_back_to_a_parent() -> None:
    letters = list(string.ascii_lowercase)
    whole = Shares(shares=[Share(), Share()], payees=letters)
    for share in whole.shares:
        share.parent = whole
    for sent in sent_by_both(Shares, whole):
        assert sent["shares"] == [{"codes": list(map(ord, sent["payees"]))}] * 2


class Amounts(pydantic.BaseModel):
    amounts: list[int]

    def __iter__(self) -> Any:
        return iter(self.amounts)


def test_a_model_may_have_its_own_iter() -> None:
    assert [*sent_by_both(Amounts, Amounts(amounts=[1]))] == [{"amounts": [1]}] * 2


class Cheque(pydantic.BaseModel):
    amount: int = 9
    scan: Any = pydantic.Field(exclude=True)


class ReadCheque(Cheque):
    @pydantic.computed_field
    def text(self) -> str:
        return str(self.scan.read())


def test_an_excluded_file_is_refused_only_if_a_serializer_uses_it_up() -> None:
    assert [*sent_by_both(Cheque, Cheque(scan=io.StringIO("a")))] == [{"amount": 9}] * 2
    with pytest.raises(TypeError, match="only once"):
        invoke("till/a", "pay", ReadCheque(scan=io.StringIO("a")), "k")


class Revalidated(pydantic.BaseModel, revalidate_instances="always"):
    amount: int

    @cached_property
    def doubled(self) -> int:
        return 2 * self.amount


class ForeignRevalidated(Revalidated):
    currency: str


def test_a_model_that_is_revalidated_may_have_a_cached_property() -> None:
    body = Revalidated(amount=1)
    assert body.doubled == 2
    pair = Handler("pay", tuple[Revalidated, Revalidated], int)
    assert json.loads(invoke("till/a", pair, (body, body), "k").body) == [{"amount": 1}] * 2
    assert "doubled" in vars(body)
    one: Handler[Any, int] = Handler("pay", Revalidated, int)
    for wider in (ForeignRevalidated(amount=1, currency="JPY"), {"amount": 1, "doubled": 3}):
        with pytest.raises(ValueError, match="Extra inputs"):
            invoke("till/a", one, wider, "k")


class Filled(pydantic.BaseModel):
    payees: set[str]
    codes: list[int] = []

    @pydantic.model_validator(mode="after")
    def fill(self) -> "Filled":
        self.codes = [ord(it) for it in self.payees]
        return self


class Cached(pydantic.BaseModel):
    payees: set[str]

    @cached_property
    def by_payee(self) -> dict[str, int]:
        return {it: ord(it) for it in self.payees}

    @pydantic.computed_field
    def codes(self) -> list[int]:
        return list(self.by_payee.values())


def test_a_set_is_not_parted_from_a_column_that_was_made_from_it() -> None:
    cached = Cached(payees=set(string.ascii_lowercase))
    assert cached.by_payee
    for body in (Filled(payees=set(string.ascii_lowercase)), cached):
        assert_refused(type(body), body, "no fixed order")
    with pytest.raises(TypeError, match="no fixed order"):
        invoke("till/a", "pay", {"run": cached, "codes": [*cached.by_payee.values()]}, "k")


class Ranked(pydantic.BaseModel):
    sources: set[str]

    @pydantic.field_serializer("sources", when_used="json")
    def shortest_first(self, sources: set[str]) -> list[str]:
        return sorted(sources, key=len)


def test_a_serializer_s_ranking_of_a_set_is_kept_when_members_tie() -> None:
    for sent in sent_by_both(Ranked, Ranked(sources={"wallet", "card-aa", "card-bb"})):
        assert sent["sources"][0] == "wallet"


class Tagged(pydantic.BaseModel):
    tags: set[str]

    @pydantic.model_serializer(mode="wrap", when_used="json")
    def without_nulls(self, dump: Any) -> Any:
        return {name: it for name, it in dump(self).items() if it is not None}


class Stamped(pydantic.BaseModel):
    tags: set[str]
    at: datetime = NOON

    @pydantic.model_serializer(mode="wrap", when_used="json")
    def in_utc(self, dump: Any) -> Any:
        fields = dump(self)
        return fields | {"at": fields["at"] + "Z"}


class PassedOn(pydantic.BaseModel):
    tags: set[str]

    @pydantic.field_serializer("*", when_used="json")
    def as_it_is(self, value: Any) -> Any:
        return value


class Keyed(pydantic.BaseModel):
    tags: dict[Annotated[int, pydantic.PlainSerializer(hex, when_used="json")], set[str]]


def test_a_json_serializer_that_does_not_order_a_set_does_not_hide_it() -> None:
    two = {"a", "b"}
    keyed = Keyed(tags={1: two, 2: set()})
    for body in (Tagged(tags=two), Stamped(tags=two), PassedOn(tags=two), keyed):
        assert_refused(type(body), body, "no fixed order")
    expected = {"tags": ["a"], "at": "2026-01-01T12:00:00Z"}
    assert [*sent_by_both(Stamped, Stamped(tags={"a"}))] == [expected] * 2


@pytest.mark.parametrize("when", ["always", "json", "json-unless-none"])
@pytest.mark.parametrize("returns", [Any, set[str]])
def test_a_set_that_a_field_serializer_returns_is_refused(when: Any, returns: Any) -> None:
    class Distinct(pydantic.BaseModel):
        tags: list[str]

        @pydantic.field_serializer("tags", when_used=when, return_type=returns)
        def distinct(self, tags: list[str]) -> set[str]:
            return set(tags)

    assert_refused(Distinct, Distinct(tags=["a", "b"]), "no fixed order")
    assert [*sent_by_both(Distinct, Distinct(tags=["a", "a"]))] == [{"tags": ["a"]}] * 2


class Holidays(pydantic.BaseModel):
    days: set[datetime]

    @pydantic.field_serializer("days", mode="wrap", when_used="json")
    def dates(self, days: set[datetime], dump: Any) -> list[str]:
        return sorted(it[:10] for it in dump(days))


def test_a_serializer_may_sort_the_json_form_of_a_set() -> None:
    body = Holidays(days={NOON, NOON.replace(day=2)})
    assert [*sent_by_both(Holidays, body)] == [{"days": ["2026-01-01", "2026-01-02"]}] * 2


class Receipt(pydantic.BaseModel, strict=True):
    side: Side
    at: datetime
    legs: tuple[int, int]


def test_a_strict_model_takes_its_own_json_as_a_result() -> None:
    receipt = Receipt(side=Side.BUY, at=NOON, legs=(1, 2**70))
    decode, result = Handler("pay", int, Receipt).decode, receipt.model_dump(mode="json")
    assert decode(Committed(result, 1, [], 1, False)).result == receipt
    with pytest.raises(UnexpectedResult, match="legs"):
        decode(Committed(result | {"legs": [1, "2"]}, 1, [], 1, False))


class WithNoOutcome(pydantic.BaseModel):
    outcome: Enum("Outcome", {"settled": "settled", "absent": None})  # type: ignore[valid-type]


class WithOtherName(pydantic.BaseModel, extra="forbid"):
    balance: int = pydantic.Field(0, alias="available")


@pytest.mark.parametrize(
    ("kind", "result"), [(WithNoOutcome, {"outcome": "paid"}), (WithOtherName, {"balance": 95})]
)
def test_a_result_that_does_not_fit_is_not_read_as_another(kind: Any, result: object) -> None:
    """Pydantic 2.13 takes both as JSON, and gives `absent` and a balance of 0."""
    with pytest.raises(UnexpectedResult):
        Handler("pay", int, kind).decode(Committed(result, 1, [], 1, False))


Waiting = Enum("Waiting", {"pending": "pending", "absent": None})
Ended = Enum("Ended", {"paid": "paid"})


class StrictUnion(pydantic.BaseModel, strict=True):
    outcome: Waiting | Ended


def test_a_strict_union_is_not_read_as_another_member() -> None:
    """As JSON, pydantic 2.13 reads it as `Waiting.absent`. An error is as good as the truth."""
    with suppress(UnexpectedResult):
        done = Handler("pay", int, StrictUnion).decode(
            Committed({"outcome": "paid"}, 1, [], 1, False)
        )
        assert done.result.outcome is Ended.paid


class Numbered(pydantic.BaseModel, strict=True):
    side: Side
    number: int = pydantic.Field(default_factory=count().__next__)


@pytest.mark.xfail(raises=UnexpectedResult, strict=True, reason="its two readings differ")
def test_a_strict_result_may_have_a_default_that_changes() -> None:
    done = Committed({"side": Side.BUY.value}, 1, [], 1, False)
    assert Handler("pay", int, Numbered).decode(done).result.side is Side.BUY
