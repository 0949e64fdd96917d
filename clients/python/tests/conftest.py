"""The tests use the installed package and the running cluster that `TWINRUN_MANIFEST` names."""

import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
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


@pytest.fixture
def tls(tmp_path: Path) -> ssl.SSLContext:
    """Its certificate signs itself, and is in `ca.pem`."""
    key = "-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -keyout key.pem"
    certify = f"openssl req -x509 {key} -subj /CN=keeper -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*certify.split(), "-out", "ca.pem"], cwd=tmp_path, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    return tls
