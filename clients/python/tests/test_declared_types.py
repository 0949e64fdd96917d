"""A value inside an instance is refused if its declared type would write it differently."""

import json
from contextlib import suppress
from dataclasses import dataclass, field, make_dataclass
from typing import Annotated, Any, Generic, TypeVar

import pydantic
import pytest
from test_checked_types import assert_refused, sent_by_both
from test_validators import sent
from typing_extensions import TypedDict

from twinrun._dataclass_fields import checking_dataclass_fields
from twinrun._operations import invoke
from twinrun._schemas import Node, rewritten

T = TypeVar("T")


class Leg(TypedDict):
    amount: int


class ForeignLeg(Leg):
    currency: str


@dataclass
class Part:
    amount: int


@dataclass
class ForeignPart:
    amount: int
    currency: str


@dataclass
class Split(Generic[T]):
    legs: list[T]


class Holder(pydantic.BaseModel, Generic[T]):
    held: T

    @pydantic.model_serializer(mode="wrap")
    def in_an_envelope(self, dump: Any) -> Any:
        return [dump(self)["held"]]


def holding(kind: Any, value: object) -> tuple[Any, Any]:
    """The value is put in after the model was made, so no validator has seen it."""
    holder: Any = Holder.__class_getitem__(kind)
    return holder, holder.model_construct(held=value)


YEN = {"amount": 500, "currency": "JPY"}


@pytest.mark.parametrize(("kind", "value"), [(Leg, YEN), (Part, ForeignPart(500, "JPY"))])
def test_a_part_that_the_declared_type_lacks_is_not_dropped(kind: Any, value: object) -> None:
    splits: Any = Split
    with pytest.raises((TypeError, ValueError), match="currency"):
        sent(splits[kind], Split([value]))
    holder, body = holding(list[kind], [value])
    assert_refused(holder, body, "without currency")
    assert_refused(*holding(Any, {"inner": body}), "without currency")


def test_a_union_that_has_the_wider_type_sends_it_whole() -> None:
    assert sent(Split[Leg | ForeignLeg], Split([YEN, {"amount": 1}])) == {
        "legs": [YEN, {"amount": 1}]
    }
    assert sent(Split[Part | ForeignPart], Split([ForeignPart(500, "JPY")])) == {"legs": [YEN]}


@dataclass
class Cached:
    amount: int
    _text: str = field(init=False)

    def __post_init__(self) -> None:
        self._text = str(self.amount)


@dataclass
class WithFee:
    amount: int
    fee: int = field(init=False)

    def __post_init__(self) -> None:
        self.fee = 30


def test_a_field_that_a_dataclass_computes_is_not_dropped() -> None:
    assert_refused(*holding(WithFee, WithFee(500)), "without fee")
    with pytest.raises(TypeError, match="without fee"):
        sent(WithFee, WithFee(500))
    assert sent(Cached, Cached(500)) == {"amount": 500}


class Cents(pydantic.BaseModel):
    amount: int


class Euros(Cents):
    @pydantic.field_serializer("amount")
    def in_cents(self, euros: int) -> int:
        return 100 * euros


class Checked(Cents):
    amount: pydantic.PositiveInt


class Text(Cents):
    @pydantic.model_serializer
    def written(self) -> str:
        return f"{self.amount} cents"


class EuroText(Text):
    @pydantic.model_serializer
    def written(self) -> str:
        return f"{self.amount} euros"


@pytest.mark.parametrize(("base", "kind"), [(Cents, Euros), (Cents, Text), (Text, EuroText)])
def test_a_subclass_s_own_serializer_is_not_ignored(base: Any, kind: Any) -> None:
    body = kind(amount=5)
    with pytest.raises(TypeError, match="written differently"):
        sent(base, body)
    assert_refused(*holding(base, body), "written differently")
    as_any: Any = pydantic.SerializeAsAny
    for declared in (kind, as_any[base], Any):
        assert [*sent_by_both(*holding(declared, body))] == [[body.model_dump()]] * 2


def test_a_subclass_that_is_written_as_its_base_is_sent() -> None:
    assert sent(Cents, Checked(amount=5)) == {"amount": 5}
    by_amount = Annotated[Cents, pydantic.PlainSerializer(lambda it: it.amount)]
    assert [*sent_by_both(*holding(by_amount, Euros(amount=5)))] == [[5]] * 2


class AsAny(pydantic.BaseModel):
    price: Cents

    def model_dump(self, **options: Any) -> dict[str, Any]:
        return super().model_dump(serialize_as_any=True, **options)


def test_a_model_may_have_its_subclasses_written_as_they_are() -> None:
    body = invoke("till/a", "pay", AsAny(price=Euros(amount=5)), "k").body
    assert json.loads(body) == {"price": {"amount": 500}}


class InContext(pydantic.BaseModel):
    legs: list[Leg]
    fee: int = 1

    @pydantic.field_serializer("fee")
    def scaled(self, fee: int, info: Any) -> int:
        return fee * int(info.context["scale"])

    def model_dump(self, **options: Any) -> dict[str, Any]:
        return super().model_dump(context={"scale": 100}, **options)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the watched dump lacks the context")
def test_a_models_own_dump_does_not_hide_a_dropped_key() -> None:
    body = InContext(legs=[])
    body.legs.append(ForeignLeg(amount=500, currency="JPY"))
    # A refusal would be as good.
    with suppress(TypeError, ValueError):
        assert json.loads(invoke("till/a", "pay", body, "k").body)["legs"] == [YEN]


def test_a_misspelt_update_does_not_send_the_old_amount() -> None:
    old = Cents(amount=900)
    assert_refused(Cents, old.model_copy(update={"ammount": 500}), "without ammount")
    assert [*sent_by_both(Cents, old.model_copy(update={"amount": 500}))] == [{"amount": 500}] * 2


class Routed(pydantic.BaseModel):
    amount: int

    @pydantic.computed_field
    def route(self) -> str:
        return "wire" if self.amount > 100 else "card"


def test_an_update_may_hold_a_computed_field_only_as_it_is_sent() -> None:
    old, new = Routed(amount=900), Routed(amount=5).model_dump()
    assert [*sent_by_both(Routed, old.model_copy(update=new))] == [new] * 2
    assert_refused(Routed, old.model_copy(update={"route": "card"}), "without route")


class Documented(pydantic.BaseModel):
    amount: int = pydantic.Field(json_schema_extra={"x-source": {"type": "model"}})


def test_a_fields_documentation_is_not_taken_for_a_schema() -> None:
    assert [*sent_by_both(Documented, Documented(amount=5))] == [{"amount": 5}] * 2


@pydantic.dataclasses.dataclass
class FromText:
    amount: Annotated[int, pydantic.BeforeValidator(lambda text: text.replace(".", ""))]


class WithMethods(FromText):
    pass


@pydantic.dataclasses.dataclass
class Capped:
    amount: Annotated[int, pydantic.Field(le=100)]


class WithOwnInit(Capped):
    def __init__(self, amount: int) -> None:
        self.amount = amount


def test_a_plain_subclass_of_pydantics_dataclass_is_checked() -> None:
    with pytest.raises(ValueError, match="amount"):
        sent(WithOwnInit, WithOwnInit(500))


@pytest.mark.xfail(raises=AttributeError, strict=True, reason="its fields are checked as if input")
def test_a_plain_subclass_of_pydantics_dataclass_may_hold_a_converted_value() -> None:
    text: Any = "0.05"
    assert sent(WithMethods, WithMethods(text)) == {"amount": 5}


@dataclass
class Encoded:
    payee: pydantic.Base64Str


@pytest.mark.xfail(raises=ValueError, strict=True, reason="its fields are checked as if input")
def test_a_standard_dataclass_may_hold_a_value_that_pydantic_converted() -> None:
    data = {"payee": "aGVsbG8="}
    assert sent(Encoded, pydantic.TypeAdapter(Encoded).validate_python(data)) == data


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="each level doubles the schema")
def test_the_check_of_nested_dataclasses_grows_in_step_with_their_depth() -> None:
    def count_nodes(depth: int) -> int:
        kind: type = int
        for level in range(depth):
            kind = make_dataclass(f"Level{level}", [("inner", kind)])
        nodes = []

        def note(node: Node) -> Node:
            nodes.append(node)
            return node

        rewritten(checking_dataclass_fields(pydantic.TypeAdapter(kind).core_schema), note)
        return len(nodes)

    assert count_nodes(8) <= 3 * count_nodes(4)
