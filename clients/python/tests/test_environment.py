"""Settings that are wrong or unusual, and processes that fork."""

import socket
import ssl
import subprocess
import sys
from pathlib import Path
from uuid import uuid4

import httpx
import pytest
from cluster import TOKEN, URLS
from proxy import Proxies

from twinrun import Client, Misconfigured, Unavailable

FORKING_PROGRAM = """
import os, sys, twinrun

url, token, account = sys.argv[1:]
client = twinrun.Client(url, token)

def pay_and_read(name):
    for number in range(100):
        paid = client.invoke(account, "deposit", {"amount": 1}, key=f"{name}-{number}")
        assert client.get(account).version >= paid.version

def sockets():
    return {it for fd in os.scandir("/proc/self/fd") if "socket" in (it := os.readlink(fd))}

pay_and_read("before")
before = sockets()
for child in range(4):
    if os.fork() == 0:
        if child > 0:
            pay_and_read(child)
            assert sockets() > before
        sys.exit()
pay_and_read("during")
assert [os.wait()[1] for _ in range(4)] == [0] * 4
assert client.get(account).version == 500
"""


@pytest.fixture
def https_urls(proxies: Proxies, tmp_path: Path) -> list[str]:
    """Their certificate signs itself, and is in `ca.pem`."""
    key = "-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -keyout key.pem"
    certify = f"openssl req -x509 {key} -subj /CN=keeper -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*certify.split(), "-out", "ca.pem"], cwd=tmp_path, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    return proxies.faulty(tls=tls)


def test_forked_processes_use_sockets_of_their_own_and_read_their_writes(account: str) -> None:
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", FORKING_PROGRAM]
    ended = subprocess.run([*command, URLS[-1], TOKEN, account], capture_output=True, timeout=120)
    assert (ended.returncode, ended.stderr.decode()) == (0, "")


def test_a_byte_order_mark_is_no_part_of_a_token_or_an_authority(
    https_urls: list[str], tmp_path: Path, account: str
) -> None:
    ca = tmp_path / "ca.pem"
    ca.write_text(ca.read_text(), "utf-8-sig")
    with Client(https_urls, f"\ufeff{TOKEN}\r\n", ca=ca) as client:
        assert client.get(account) is None
    ca.write_text(TOKEN)
    with pytest.raises(ValueError, match="no certificate"):
        Client(https_urls, TOKEN, ca=ca)


def test_a_certificate_that_is_not_trusted_is_named(https_urls: list[str], account: str) -> None:
    with Client(https_urls, TOKEN) as client, pytest.raises(Misconfigured, match="certificate"):
        client.invoke(account, "deposit", {"amount": 1}, key="k")


def test_a_url_that_leads_to_no_keeper_is_named(proxies: Proxies, account: str) -> None:
    stranger = proxies.faulty(*[lambda _: httpx.Response(404, text="<h1>Not Found</h1>")] * 9)[0]
    for url in (stranger, f"{URLS[0]}/v1", URLS[0].replace("http:", "https:")):
        with Client(url, TOKEN) as client, pytest.raises(Misconfigured, match=url):
            client.get(account)
    # A proxy's error page looks the same, and may follow a write that ran.
    with Client(stranger, TOKEN) as client, pytest.raises(Unavailable, match="not from Twinrun"):
        client.invoke(account, "deposit", {"amount": 1}, key="k")


def test_an_unknown_host_is_named(monkeypatch: pytest.MonkeyPatch, account: str) -> None:
    def resolve(*_: object, **__: object) -> None:
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    with Client("http://keeper.invalid", TOKEN) as client, pytest.raises(Misconfigured):
        client.get(account)


def test_a_call_that_reached_nobody_says_so(proxies: Proxies, account: str) -> None:
    with (
        Client(proxies.dead(), TOKEN) as client,
        pytest.raises(Unavailable, match="started nothing"),
    ):
        client.invoke(account, "deposit", {"amount": 1}, key="k", timeout=0.5)


def test_the_token_goes_through_no_proxy_of_the_environment(
    proxies: Proxies, monkeypatch: pytest.MonkeyPatch, account: str
) -> None:
    with monkeypatch.context() as patch:
        for name in ("HTTP_PROXY", "http_proxy", "ALL_PROXY"):
            patch.setenv(name, proxies.dead())
        for name in ("NO_PROXY", "no_proxy"):
            patch.delenv(name, raising=False)
        with Client(URLS, TOKEN, timeout=5) as client:
            assert client.get(account) is None


def test_a_key_is_a_string_or_a_uuid(client: Client, account: str) -> None:
    key = uuid4()
    paid = client.invoke(account, "deposit", {"amount": 1}, key=key)
    assert client.recall(account, str(key)) == paid
    with pytest.raises(TypeError, match="idempotency key"):
        client.recall(account, 17)  # type: ignore[arg-type]
