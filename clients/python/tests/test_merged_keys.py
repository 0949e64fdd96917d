"""A dict loses no entry because a serializer writes two of its keys alike."""

import json
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Mapping
from datetime import datetime
from typing import Annotated, Any

import pydantic
import pytest
from test_checked_types import assert_refused, sent_by_both
from test_validators import sent
from typing_extensions import TypeAliasType

from twinrun._operations import invoke

Name = Annotated[str, pydantic.PlainSerializer(lambda key: key.lower())]
JsonName = Annotated[str, pydantic.PlainSerializer(lambda key: key.lower(), when_used="json")]
Legs = TypeAliasType("Legs", dict[Name, int])
PASSED_ON = pydantic.WrapSerializer(lambda value, dump: dump(value))
ALIKE, DISTINCT = {"Ann": 5, "ann": 5}, {"Ann": 5, "Bob": 7}


def model_of(kind: Any) -> Any:
    return pydantic.create_model("Split", legs=(kind, ...), spare=(kind | None, None))


def test_keys_that_a_serializer_makes_alike_are_not_merged() -> None:
    with pytest.raises(ValueError, match="two keys"):
        sent(dict[Name, int], ALIKE)
    assert sent(dict[Name, int], DISTINCT) == {"ann": 5, "bob": 7}


@pytest.mark.parametrize(
    "kind",
    [
        dict[Name, int],
        dict[JsonName, int],
        Mapping[Name, int],
        OrderedDict[Name, int],
        defaultdict[Name, int],
        Counter[Name],
        Legs,
        dict[Name, int] | list[int],
        Annotated[dict[Name, int], PASSED_ON],
        Annotated[dict[str, int], pydantic.PlainSerializer(dict, return_type=dict[Name, int])],
    ],
)
def test_no_kind_of_mapping_merges_them(kind: Any) -> None:
    split = model_of(kind)
    assert_refused(split, split(legs=ALIKE), "two keys")
    holder = model_of(Any)
    assert_refused(holder, holder(legs=[{"inner": split(legs=ALIKE)}]), "two keys")
    expected = {"legs": {"ann": 5, "bob": 7}, "spare": None}
    assert [*sent_by_both(split, split(legs=DISTINCT))] == [expected] * 2


Day = Annotated[datetime, pydantic.PlainSerializer(lambda key: key.date().isoformat())]


class Schedule(pydantic.BaseModel):
    payments: list[tuple[datetime, int]] = pydantic.Field(exclude=True)

    @pydantic.computed_field
    def by_day(self) -> dict[Day, int]:
        return dict(self.payments)

    @pydantic.model_serializer(mode="wrap")
    def in_an_envelope(self, dump: Any) -> Any:
        return {"schedule": dump(self)}


def test_they_are_found_in_a_computed_field_behind_the_models_own_serializer() -> None:
    payments = [(datetime(2026, 1, 1, hour), 5) for hour in (9, 17)]
    assert_refused(Schedule, Schedule(payments=payments), "two keys")


class Topped(pydantic.BaseModel):
    legs: dict[int, int]

    @pydantic.field_serializer("legs")
    def with_fee(self, legs: dict[int, int]) -> Any:
        return {**legs, "1": 30}


def test_they_are_found_in_a_dict_that_a_serializer_builds() -> None:
    assert_refused(Topped, Topped(legs={1: 500}), "two keys")
    assert [*sent_by_both(Topped, Topped(legs={2: 500}))] == [{"legs": {"2": 500, "1": 30}}] * 2


class Tidy(pydantic.BaseModel):
    before: dict[Name, int]
    after: dict[Name, int]
    unsent: dict[Name, int] = pydantic.Field(default=ALIKE, exclude=True)

    @pydantic.field_serializer("before", mode="wrap")
    def without_zeros_first(self, legs: dict[str, int], dump: Any) -> Any:
        return dump({name: amount for name, amount in legs.items() if amount})

    @pydantic.field_serializer("after", mode="wrap")
    def without_zeros(self, legs: dict[str, int], dump: Any) -> Any:
        return {name: amount for name, amount in dump(legs).items() if amount}


def test_a_serializer_may_still_leave_out_entries() -> None:
    tidy = Tidy(before={"Ann": 5, "ann": 0}, after={"Ann": 5, "Bob": 0})
    assert [*sent_by_both(Tidy, tidy)] == [{"before": {"ann": 5}, "after": {"ann": 5}}] * 2
    assert_refused(Tidy, Tidy(before={}, after={"Ann": 5, "ann": 0}), "two keys")


class ByAccount(pydantic.BaseModel):
    legs: dict[Annotated[str, pydantic.PlainSerializer(lambda key, info: info.context[key])], int]

    def model_dump(self, **options: Any) -> dict[str, Any]:
        return super().model_dump(context={"Ann": "a-1", "ann": "a-1", "Bob": "a-2"}, **options)


def test_they_are_not_merged_by_a_serializer_that_needs_the_models_own_context() -> None:
    with pytest.raises(ValueError, match="two keys"):
        invoke("till/a", "pay", ByAccount(legs=ALIKE), "k")
    body = invoke("till/a", "pay", ByAccount(legs=DISTINCT), "k").body
    assert json.loads(body) == {"legs": {"a-1": 5, "a-2": 7}}
