"""Calls with the types of a handler's input and result."""

import json
import os
import runpy
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest
from cluster import TOKEN, URLS
from proxy import direct
from test_inputs import sent

from twinrun import Client, Handler, UnexpectedResult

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
            assert sent(kind, body) == sent(None, body) == fields


def test_a_result_of_another_type_still_says_that_it_committed(
    client: Client, account: str
) -> None:
    with pytest.raises(UnexpectedResult, match="committed") as unexpected:
        client.invoke(account, Handler("deposit", Change, Change), Change(1), key="k")
    assert unexpected.value.committed.result == {"balance": 1}
