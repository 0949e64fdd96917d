"""A handler's name, together with the types of its input and its result."""

from contextlib import suppress
from copy import deepcopy
from dataclasses import replace
from typing import Any, Generic, TypeVar

from . import _json
from ._errors import HAS_COMMITTED, UnexpectedResult
from ._read_back import Contents, models_in
from ._results import Committed, Result

Input = TypeVar("Input")


class Handler(Generic[Input, Result]):
    """Given to `invoke` or `query` in place of a name, it has the types checked, also at run time.

    They are any that pydantic knows, such as its models and dataclasses. It needs `twinrun[typed]`.
    """

    def __init__(self, name: str, input: type[Input], result: type[Result]) -> None:
        from pydantic import TypeAdapter

        self.name = name
        self._input, self._result = TypeAdapter(input), TypeAdapter(result)

    def encode(self, body: Input) -> str:
        contents = given = Contents(body)
        # Validators would run on the caller's own models, and might change them.
        if not given.has_model:
            body = self._input.validate_python(deepcopy(body), strict=True)
            contents = Contents(body)
        plain = self._input.dump_python(body, mode="json", by_alias=True, warnings=False)
        if not given.has_model:
            given.check_keys_are_in(plain, contents.tree)
        given.check_numbers_are_in(plain)
        text = _json.encode(plain)
        contents.check_reads_back(text, self._input.validate_json)
        return text

    def decode(self, committed: Committed[Any]) -> Committed[Result]:
        try:
            return replace(committed, result=self.read_result(committed.result_json))
        except Exception as error:
            # A validator may raise anything, and the caller must still learn of the commit.
            detail = f"{HAS_COMMITTED} Its result does not fit the handler's type: {error}"
            raise UnexpectedResult(detail, committed) from error

    def read_result(self, text: str) -> Result:
        """Pydantic rounds decimals when it reads JSON, so that reading is only a guide."""

        def read(strict: bool | None) -> Result:
            return self._result.validate_python(_json.decode_keeping_zeros(text), strict=strict)

        try:
            models = models_in(self._result.validate_json(text))
        except ValueError:
            return read(strict=None)
        with suppress(ValueError):
            if models_in(result := read(strict=None)) == models:
                return result
        # A strict model takes a text for an enum or a time only if it comes as JSON. So it has just
        # refused the result, or a union has passed it over for another member.
        return read(strict=False)
