"""The tests use the installed package and the running cluster that `TWINRUN_MANIFEST` names."""

from collections.abc import Iterator
from uuid import uuid4

import pytest
from cluster import TOKEN, URLS, admin
from proxy import Proxies

import twinrun


@pytest.fixture
def client() -> Iterator[twinrun.Client]:
    with twinrun.Client(URLS, TOKEN) as client:
        yield client
    admin("DELETE", "faults")


@pytest.fixture
def account() -> str:
    return f"account/{uuid4()}"


@pytest.fixture
def proxies() -> Iterator[Proxies]:
    with Proxies() as proxies:
        yield proxies
