"""JSON in which no number is rounded, and no part of a model is dropped."""

import json
import re
from collections.abc import Callable
from decimal import Decimal, InvalidOperation
from typing import Any

from ._read_back import Contents

_PUNCTUATION = re.compile(r"\s*[{:,]\s*")
# A float keeps any 15 digits, beside which this counts the point.
_EXACT_LENGTH = 16
_SKIP_VALUE = json.JSONDecoder(parse_int=str, parse_float=str).raw_decode


def _plain(model: Any) -> object:
    """The JSON form of a model from pydantic or from openapi-python-client."""
    if hasattr(model, "model_dump"):
        contents = Contents(model)
        plain = model.model_dump(mode="json", by_alias=True)
        contents.check_reads_back(encode(plain), model.model_validate_json)
        return plain
    if hasattr(model, "to_dict"):
        return model.to_dict()
    raise TypeError(f"a {type(model).__name__} has no JSON form")


encode: Callable[[object], str] = json.JSONEncoder(
    allow_nan=False, ensure_ascii=False, separators=(",", ":"), default=_plain
).encode


def _decimal(digits: str) -> Decimal | float:
    try:
        return Decimal(digits)
    except InvalidOperation:
        # No `Decimal` has an exponent of over 18 digits. The answer's text still has the number.
        return float(digits)


def _float_if_exact(digits: str) -> Decimal | float:
    rounded = float(digits)
    if len(digits) <= _EXACT_LENGTH and "e" not in digits and "E" not in digits:
        return rounded
    exact = _decimal(digits)
    return rounded if Decimal(repr(rounded)) == exact else exact


def _float_if_same_digits(digits: str) -> Decimal | float:
    """A `Decimal` field must get the last zero of 12.50. Many other types take only a float."""
    rounded, exact = float(digits), _decimal(digits)
    return rounded if str(Decimal(repr(rounded))) == str(exact) else exact


def _decoder(fraction: Callable[[str], object]) -> Callable[[str], Any]:
    usual = json.JSONDecoder(parse_float=fraction)
    unbounded = json.JSONDecoder(parse_float=fraction, parse_int=lambda it: int(Decimal(it)))

    def decode(text: str) -> Any:
        try:
            return usual.raw_decode(text)[0]
        except ValueError:
            # `int` refuses a text of over 4,300 digits.
            return unbounded.decode(text)

    return decode


decode = _decoder(_float_if_exact)
decode_keeping_zeros = _decoder(_float_if_same_digits)


def member_text(text: str, name: str) -> str:
    """The value of one member of a JSON object, exactly as `text` has it."""
    if text.startswith(first := f'{{"{name}":') and text[len(first)] > " ":
        return text[len(first) : _SKIP_VALUE(text, len(first))[1]]
    end, pieces = 0, list[str]()
    while gap := _PUNCTUATION.match(text, end):
        end = _SKIP_VALUE(text, gap.end())[1]
        if len(pieces) % 2 and pieces[-1] == f'"{name}"':
            return text[gap.end() : end]
        pieces.append(text[gap.end() : end])
    raise KeyError(name)
