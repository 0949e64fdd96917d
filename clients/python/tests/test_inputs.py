"""An input is sent whole or not at all, and is serialized once."""

import io
import json
from collections.abc import Iterable
from dataclasses import dataclass, field, make_dataclass
from datetime import datetime
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from itertools import count
from typing import Annotated, Any, Generic, Self, TypeVar
from zoneinfo import ZoneInfo

import pydantic
import pytest
from pydantic import BaseModel, Field, PlainSerializer, SecretStr
from typing_extensions import TypedDict

from twinrun import Handler
from twinrun._operations import prepare

T = TypeVar("T")
NOON = datetime(2026, 1, 1, 12)
REPEATED_HOUR = datetime(2026, 10, 25, 2, 30, tzinfo=ZoneInfo("Europe/Berlin"))
YEN = {"amount": 500, "currency": "JPY"}
Lowered = Annotated[str, PlainSerializer(lambda key: key.lower(), when_used="json")]


class Side(Enum):
    BUY = "buy"


class Cents(BaseModel, frozen=True):
    amount: int


class Foreign(Cents, frozen=True):
    currency: str


class Euros(Cents, frozen=True):
    amount: Annotated[int, PlainSerializer(lambda euros: 100 * euros)]


class Leg(TypedDict):
    amount: int


@dataclass
class Part:
    amount: Annotated[int, Field(le=500)]


@dataclass
class ForeignPart(Part):
    currency: str


@dataclass
class Encoded:
    payee: pydantic.Base64Str


@dataclass
class Late:
    fee: int = field(init=False, compare=False)


LATE = Late()
LATE.fee = 30


@dataclass
class WithFee:
    fee: int = field(init=False)

    def __post_init__(self) -> None:
        self.fee = 30


@dataclass
class Priced:
    fees: list[int] = field(init=False, default_factory=list)
    _cache: str = field(init=False)

    def __post_init__(self) -> None:
        self.fees, self._cache = [30], "30"


class Charge(BaseModel):
    amount: int

    @pydantic.model_validator(mode="after")
    def add_fee(self) -> Self:
        self.amount += 30
        return self


class AlwaysEqual(BaseModel):
    iban: SecretStr

    def __eq__(self, other: object) -> bool:
        return True


class Run(BaseModel, extra="allow"):
    @pydantic.computed_field
    def payees(self) -> set[str]:
        return {"a", "b"}


class Open(BaseModel, extra="allow", defer_build=True, populate_by_name=True):
    price: Cents = Field(alias="Price")


class Strict(BaseModel, Generic[T], strict=True):
    value: T


def holding(kind: Any, value: object) -> Any:
    """The value is put in after the model was made, so no validator has seen it."""
    return pydantic.create_model("Holder", held=(kind, ...)).model_construct(held=value)


def sent(kind: Any, body: object) -> Any:
    """Without a `kind`, the handler is given by its name."""
    handler = "pay" if kind is None else Handler("pay", kind, int)
    return json.loads(prepare("till/a", handler, body, "k").body)


@pytest.mark.filterwarnings("ignore:Pydantic serializer warnings")
@pytest.mark.parametrize(
    ("kind", "value", "cause"),
    [
        (list[Cents], [Cents(amount=1), Foreign(amount=5, currency="JPY")], "1.currency"),
        (Cents, Euros(amount=5), "__class__"),
        (Cents, Cents(amount=9).model_copy(update={"ammount": 5}), "no field ammount"),
        (Part, ForeignPart(5, "JPY"), "currency"),
        (Part, Part(5000), "less than or equal to 500"),
        (Late, LATE, "fee"),
        (WithFee, WithFee(), "without fee"),
        (Leg, YEN, "currency"),
        (Charge, Charge(amount=470), "amount"),
        (SecretStr | None, SecretStr("DE89"), "read back"),
        (AlwaysEqual, AlwaysEqual(iban=SecretStr("DE89")), "iban"),
        (Any, {"to": [SecretStr("DE89")]}, "to.0"),
        (Any, {"rate": float("inf")}, "JSON"),
        (float, float("nan"), "JSON"),
        (Any, {1: 5, "1": 7}, "read back"),
        (Any, {Side.BUY: 5, "buy": 7}, "read back"),
        (dict[Lowered, int], {"Ann": 5, "ann": 5}, "Ann"),
        (Annotated[Any, PlainSerializer(lambda it: {**it, "1": 30})], {1: 500}, "read back"),
        (Iterable[int], iter([1, 2]), "only once"),
        (Any, io.StringIO("a"), "only once"),
        (dict[int, list[frozenset[str]]], {1: [frozenset("ab")]}, "no fixed order"),
        (set[Cents], {Cents(amount=1)}, "no fixed order"),
        (Annotated[set[str], PlainSerializer(list, when_used="json")], {"a"}, "no fixed order"),
        (Run, Run(), "no fixed order"),
        (Open, Open.model_validate({"price": {"amount": 1}, "more": {1, 2}}), "no fixed order"),
    ],
)
def test_a_loss_is_refused_with_or_without_a_handler(kind: Any, value: object, cause: str) -> None:
    holder = holding(kind, value)
    for declared, body in ((kind, value), (type(holder), holder), (None, holder), (None, [holder])):
        with pytest.raises((TypeError, ValueError), match=cause) as refusal:
            sent(declared, body)
        assert "DE89" not in str(refusal.value)


@pytest.mark.parametrize(
    ("kind", "value", "meant"),
    [
        (Cents | Foreign, Foreign(amount=500, currency="JPY"), YEN),
        (Part | ForeignPart, ForeignPart(500, "JPY"), YEN),
        (
            Strict[tuple[Side, datetime]],
            Strict(value=(Side.BUY, NOON)),
            {"value": ["buy", NOON.isoformat()]},
        ),
        (Decimal, Decimal("1234567890.123456789012"), "1234567890.123456789012"),
        (dict[int, int], {1: 2**70}, {"1": 2**70}),
        (datetime, REPEATED_HOUR, "2026-10-25T02:30:00+02:00"),
        (dict[datetime, int], {REPEATED_HOUR.replace(fold=1): 5}, {"2026-10-25T02:30:00+01:00": 5}),
        (
            Annotated[SecretStr, PlainSerializer(lambda it: it.get_secret_value())],
            SecretStr("a"),
            "a",
        ),
        (Priced, Priced(), {"fees": [30]}),
        (Encoded, Encoded("hello"), {"payee": "aGVsbG8="}),
        (Open, Open(Price=Cents(amount=1)), {"Price": {"amount": 1}}),
    ],
)
def test_what_reads_back_is_sent(kind: Any, value: object, meant: object) -> None:
    model, standard = holding(kind, value), make_dataclass("Standard", [("held", kind)])
    assert sent(kind, value) == meant
    assert sent(None, model) == sent(type(model), model) == {"held": meant}
    assert sent(standard, standard(value)) == {"held": meant}


def test_a_models_own_dump_does_not_hide_a_dropped_key() -> None:
    class InContext(BaseModel):
        legs: list[Leg]
        fee: Annotated[int, PlainSerializer(lambda fee, info: fee * info.context["scale"])] = 1

        def model_dump(self, **options: Any) -> dict[str, Any]:
            return super().model_dump(context={"scale": 1}, **options)

    assert sent(None, InContext(legs=[])) == {"legs": [], "fee": 1}
    with pytest.raises(ValueError, match="currency"):
        sent(None, InContext.model_construct(legs=[YEN]))


@pytest.mark.parametrize(
    ("kind", "body"),
    [(Cents, YEN), (list[Cents], [YEN]), (Open, {"Price": YEN}), (dict[int, Cents], {1: YEN})],
)
def test_a_key_that_the_handlers_type_lacks_is_not_dropped(kind: Any, body: object) -> None:
    with pytest.raises(ValueError, match="currency"):
        sent(kind, body)


def test_a_dict_may_name_a_field_or_its_alias_and_hold_allowed_extras() -> None:
    for name in ("price", "Price"):
        assert sent(Open, {name: {"amount": 5}, "note": 1}) == {"Price": {"amount": 5}, "note": 1}


def test_a_dict_is_not_sent_with_a_secret_masked() -> None:
    with pytest.raises(ValueError, match="iban"):
        sent(AlwaysEqual, {"iban": SecretStr("DE89")})


def test_a_validator_never_changes_the_callers_input() -> None:
    charge, data = Charge(amount=470), {"amount": 5, "note": "a"}
    popping = Annotated[Cents, pydantic.BeforeValidator(lambda it: it.pop("note", 1) and it)]
    for kind, body in ((list[Charge], [charge]), (popping, data)):
        with pytest.raises(ValueError, match=r"amount|note"):
            sent(kind, body)
    assert (charge.amount, data) == (500, {"amount": 5, "note": "a"})


def test_a_model_that_links_to_itself_is_refused() -> None:
    linked = holding(Any, None)
    linked.held = linked
    with pytest.raises(ValueError, match="contains itself"):
        sent(None, linked)


def test_json_bytes_are_sent_as_they_are() -> None:
    text = Charge(amount=470).model_dump_json().encode()
    assert sent(Charge, text) == sent(None, text) == {"amount": 500}


def test_a_model_is_serialized_once_and_a_default_is_drawn_once() -> None:
    dumps, numbers = count(), count()

    class Numbered(BaseModel):
        number: int = Field(default_factory=lambda: next(numbers))

        @pydantic.field_serializer("number")
        def counted(self, number: int) -> int:
            next(dumps)
            return number

    bodies = [sent(Numbered, {}), sent(Numbered, Numbered()), sent(None, Numbered())]
    assert (bodies, next(dumps)) == ([{"number": it} for it in range(3)], 3)


def test_deeply_nested_dataclasses_are_sent() -> None:
    body: Any = 1
    for level in range(40):
        body = make_dataclass(f"Level{level}", [("inner", type(body))])(body)
    assert json.dumps(sent(type(body), body)) == '{"inner": ' * 40 + "1" + "}" * 40


@pytest.mark.parametrize("number", [Decimal("12345678901234567.89"), 2**53 + 1, 2**60])
def test_a_number_is_not_rounded_for_a_float_field(number: Decimal | int) -> None:
    class Quote(BaseModel):
        rates: list[float]

    with pytest.raises(ValueError, match="would be rounded"):
        sent(Quote, {"rates": [0.5, number]})
    assert sent(Quote, {"rates": [Decimal("0.10"), 2**53]}) == {"rates": [0.1, 2**53]}


class Money:
    def __float__(self) -> float:
        return float("12345678901234567.89")


class Units:
    def __index__(self) -> int:
        return 2**53 + 1


@pytest.mark.parametrize("number", [Fraction(1, 3), Fraction(2**53 + 1), Money(), Units()])
def test_no_other_kind_of_number_is_rounded_for_a_float_field(number: object) -> None:
    class Quote(BaseModel):
        rate: float
        units: int

    with pytest.raises(ValueError, match="would be rounded"):
        sent(Quote, {"rate": number, "units": 1})
    exact = {"rate": Fraction(1, 10), "units": 10**400}
    assert sent(Quote, exact) == {"rate": 0.1, "units": 10**400}
