"""A handler's name, together with the types of its input and its result."""

import json
from dataclasses import replace
from functools import cached_property, partial
from typing import Any, Generic, TypeVar

from ._defaults import without_changing_defaults
from ._errors import UnexpectedResult
from ._inputs import InputType
from ._models import json_form
from ._results import Committed, Result

Input = TypeVar("Input")

_NOT_REPEATABLE = (
    "a default, a validator or an `__init__` may change this input when the call is repeated; "
    "give exactly its fields, or validate it once and pass the model that results"
)


class Handler(Generic[Input, Result]):
    """Given to `invoke` in place of a name, it has the types checked, also when the program runs.

    They are any that pydantic knows, such as its models and dataclasses. It needs `twinrun[typed]`.
    """

    def __init__(self, name: str, input: type[Input], result: type[Result]) -> None:
        from pydantic import TypeAdapter

        self.name = name
        self._input, self._result = TypeAdapter(input), TypeAdapter(result)

    @cached_property
    def _input_type(self) -> InputType:
        """Made at the first call, as pydantic may put off building a schema until it is read."""
        return InputType(dict(self._input.core_schema))

    @cached_property
    def _repeatable_type(self) -> InputType:
        return InputType(without_changing_defaults(dict(self._input.core_schema)))

    def encode(self, body: Input) -> object:
        dump = partial(self._input.dump_python, warnings="error")
        value = self._input_type.checked(body)
        plain = json_form(value, dump, self._input.core_schema)
        if value is not body:
            self._check_repeat_is_alike(body, plain)
        return plain

    def _check_repeat_is_alike(self, body: Input, plain: object) -> None:
        """Plain data is validated at each call, and a repeat that differed would be `KeyReused`."""
        try:
            repeat: Any = self._repeatable_type.checked(body)
            is_alike = self._input.dump_python(repeat, mode="json", by_alias=True) == plain
        except Exception as error:
            raise ValueError(f"{_NOT_REPEATABLE}: {error}") from error
        if not is_alike:
            raise ValueError(_NOT_REPEATABLE)

    def decode(self, committed: Committed[Any]) -> Committed[Result]:
        try:
            return replace(committed, result=self._typed(committed.result))
        except ValueError as error:
            detail = f"the invocation committed, but its result has another type: {error}"
            raise UnexpectedResult(detail, committed) from error

    def _typed(self, result: object) -> Result:
        # A validator may change the result in place.
        text = json.dumps(result)
        try:
            return self._result.validate_python(result)
        except ValueError:
            # A strict model takes a text for an enum or a time only if it comes as JSON. But as
            # JSON, pydantic 2.13 also takes results that do not fit, and gives other values.
            typed = self._result.validate_json(text)
            if typed != self._result.validate_python(json.loads(text), strict=False):
                raise
            return typed
