"""A `Handler` sends what the caller's object says, whatever its validators would do to it."""

import dataclasses
import json
import threading
from functools import cached_property
from itertools import count
from typing import Annotated, Any, Generic, Self, TypeVar

import pydantic
import pytest

from twinrun import Handler
from twinrun._operations import invoke

T = TypeVar("T")
ALWAYS = pydantic.ConfigDict(revalidate_instances="always")


def sent(kind: Any, body: object) -> Any:
    handler: Handler[Any, int] = Handler("pay", kind, int)
    first, repeat = (invoke("till/a", handler, body, "k").body for _ in range(2))
    assert first == repeat
    return json.loads(first)


class Charge(pydantic.BaseModel):
    amount: int

    @pydantic.model_validator(mode="after")
    def add_fee(self) -> Self:
        if self.amount < 0:
            raise ValueError("negative")
        self.amount += 30
        return self


class Wrapped(pydantic.BaseModel):
    amount: int

    @pydantic.model_validator(mode="wrap")
    @classmethod
    def add_fee(cls, given: Any, validate: Any) -> Any:
        made = validate(given)
        return made.model_copy(update={"amount": made.amount + 30})


class Rebuilt(pydantic.BaseModel, revalidate_instances="always"):
    amount: Annotated[int, pydantic.AfterValidator(lambda it: it + 30)]


@pydantic.dataclasses.dataclass(frozen=True, slots=True)
class Frozen:
    amount: int

    @pydantic.model_validator(mode="after")
    def add_fee(self) -> Self:
        object.__setattr__(self, "amount", self.amount + 30)
        return self


@pydantic.with_config(ALWAYS)
@dataclasses.dataclass
class Plain:
    amount: int

    def __post_init__(self) -> None:
        self.amount += 30


@pytest.mark.parametrize("kind", [Charge, Wrapped, Rebuilt, Frozen, Plain])
def test_a_fee_is_not_added_again_wherever_the_instance_is(kind: Any) -> None:
    body, meant = pydantic.TypeAdapter(kind).validate_python({"amount": 470}), {"amount": 500}
    outer: Any = pydantic.create_model("Outer", __config__=ALWAYS, one=(kind, ...))
    holder: Any = dataclasses.make_dataclass("Holder", [("one", kind)])
    assert sent(kind, body) == sent(kind | None, body) == meant
    assert sent(list[kind], [body, body]) == sent(tuple[kind, kind], (body, body)) == [meant] * 2
    assert sent(list[Annotated[kind, pydantic.Tag("a")] | int], [body, 1]) == [meant, 1]
    assert sent(dict[str, list[kind]], {"a": [body]}) == {"a": [meant]}
    assert sent(list[kind], type("Own", (list,), {})([body])) == [meant]
    assert sent(outer, outer.model_construct(one=body)) == {"one": meant}
    assert sent(outer, {"one": body}) == sent(holder, holder(body)) == {"one": meant}
    assert body.amount == 500


class Box(Charge, Generic[T]):
    item: T


def test_a_generic_model_is_not_rebuilt() -> None:
    assert sent(Box[int], Box[int](amount=470, item=1)) == {"amount": 500, "item": 1}
    if pydantic.VERSION.split(".")[1] not in ("8", "9"):
        assert sent(Box[int], Box(amount=470, item=1)) == {"amount": 500, "item": 1}


def test_an_instance_is_still_checked() -> None:
    charge, rebuilt = Charge(amount=1), Rebuilt(amount=1)
    charge.amount = -1
    vars(rebuilt)["amount"] = "1"
    for kind, body in ((Charge, charge), (list[Charge], [charge]), (Rebuilt, rebuilt)):
        with pytest.raises(pydantic.ValidationError):
            sent(kind, body)


class Quoted(pydantic.BaseModel, revalidate_instances="always"):
    _discount: int = 0
    _prices: Any = pydantic.PrivateAttr(default_factory=lambda: count(900))

    @pydantic.computed_field  # type: ignore[prop-decorator]
    @cached_property
    def amount(self) -> int:
        return int(next(self._prices)) - self._discount


def test_private_attributes_and_cached_fields_count() -> None:
    alone, listed = Quoted(), Quoted()
    alone._discount = listed._discount = 400
    assert [sent(Quoted, alone)] == sent(list[Quoted], [listed]) == [{"amount": 500}]


class Batch(pydantic.BaseModel):
    charges: list[Charge]
    lock: Any = pydantic.Field(default_factory=threading.Lock, exclude=True)

    @pydantic.model_validator(mode="after")
    def add_fees(self) -> Self:
        self.charges[0].amount += 1
        self.charges.append(Charge(amount=0))
        return self


def test_a_validator_does_not_reach_the_parts_of_the_caller_s_object() -> None:
    batch = Batch(charges=[Charge(amount=0)])
    meant = batch.model_dump()
    assert sent(Batch, batch) == meant == batch.model_dump()
    charge = Charge(amount=470)
    with pytest.raises(ValueError, match="would change"):
        sent(Batch, {"charges": [charge]})
    assert charge.amount == 500


class InCents(pydantic.BaseModel):
    amount: int

    @pydantic.model_validator(mode="before")
    @classmethod
    def from_euros(cls, given: Any) -> Any:
        given["amount"] *= 100
        return given


def test_a_dict_is_made_into_its_model_once() -> None:
    assert sent(InCents, {"amount": 5}) == {"amount": 500}
    assert sent(list[Charge], [{"amount": 470}, Charge(amount=470)]) == [{"amount": 500}] * 2


def test_a_validator_of_the_handlers_own_type_runs_on_a_model() -> None:
    class Plain(pydantic.BaseModel):
        amount: int

    capped = pydantic.AfterValidator(lambda it: Plain(amount=min(it.amount, 500)))
    assert sent(Annotated[Plain, capped], Plain(amount=900)) == {"amount": 500}


def test_a_private_attribute_that_an_outer_validator_sets_is_not_lost() -> None:
    class Line(pydantic.BaseModel):
        _discount: int = 0

    class Order(pydantic.BaseModel):
        line: Line

        @pydantic.model_validator(mode="after")
        def hand_down(self) -> Self:
            self.line._discount = 400
            return self

    with pytest.raises(ValueError, match="would change a model"):
        sent(Order, {"line": Line()})


@dataclasses.dataclass
class Limited:
    amount: Annotated[int, pydantic.Field(le=100), pydantic.AfterValidator(lambda it: it + 30)]
    next: "Limited | None" = None


def test_the_fields_of_a_standard_dataclass_are_checked_but_not_changed() -> None:
    assert sent(Limited, Limited(100)) == {"amount": 100, "next": None}
    cases: list[tuple[Any, object]] = [
        (Limited, Limited(5000)),
        (Limited, Limited(1, Limited(5000))),
        (dict[str, Limited | int], {"a": Limited(5000)}),
    ]
    for kind, body in cases:
        with pytest.raises(pydantic.ValidationError, match="less than or equal to 100"):
            sent(kind, body)


@dataclasses.dataclass
class Unusual:
    euros: dataclasses.InitVar[int]
    to: Annotated[str, pydantic.Field(alias="payee")]
    amount: int = dataclasses.field(init=False, default=0)
    limit: int = None  # type: ignore[assignment]
    owner: "Annotated[Unusual | None, pydantic.Field(exclude=True)]" = None

    def __post_init__(self, euros: int) -> None:
        self.amount, self.owner = 100 * euros, self


def test_that_check_does_not_make_the_dataclass_anew() -> None:
    assert sent(Unusual, Unusual(5, "bob")) == {"payee": "bob", "amount": 500, "limit": None}


@pytest.mark.xfail(raises=TypeError, strict=True, reason="it is given a stand-in for the set")
def test_a_models_json_serializer_may_sort_a_set_of_texts() -> None:
    class Tagged(pydantic.BaseModel):
        tags: set[str]

        @pydantic.model_serializer(mode="wrap", when_used="json")
        def joined(self, dump: Any) -> object:
            return {"tags": ",".join(sorted(dump(self)["tags"]))}

    assert sent(Tagged, Tagged(tags={"a", "b"})) == {"tags": "a,b"}
