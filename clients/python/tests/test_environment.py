"""Settings that are wrong or unusual, and processes that fork."""

import contextlib
import socket
import ssl
import subprocess
import sys
from pathlib import Path
from typing import Any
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

LATE_PROGRAM = """
import atexit, sys, threading

def read():
    print(client.get(account))

atexit.register(read)
import twinrun

url, token, account = sys.argv[1:]
client = twinrun.Client(url, token)
threading.Thread(target=lambda: (threading.main_thread().join(), read())).start()
"""

REUSED_ID_PROGRAM = """
import os, sys, twinrun

url, token, account = sys.argv[1:]
os.getpid = lambda: 7
client = twinrun.Client(url, token)
client.get(account)
if os.fork():
    os.wait()
else:
    import signal
    signal.alarm(60)
print(client.get(account))
"""

FORK_IN_LOOKUP_PROGRAM = """
import os, socket, sys, threading, time, twinrun, twinrun._resolver

url, token, account = sys.argv[1:]
twinrun._resolver.LONGEST_FORK_DELAY_S = 60
look_up, library_lock, has_begun = socket.getaddrinfo, threading.Lock(), threading.Event()

def look_up_slowly(*arguments):
    with library_lock:
        has_begun.set()
        time.sleep(0.5)
        return look_up(*arguments)

socket.getaddrinfo = look_up_slowly
client = twinrun.Client(url, token)
threading.Thread(target=lambda: print(client.get(account), flush=True)).start()
has_begun.wait()
if os.fork():
    os.wait()
else:
    os.write(1, f"{client.get(account)}\\n".encode())
    os._exit(0)
"""


@pytest.fixture
def https_urls(proxies: Proxies, tls: ssl.SSLContext) -> list[str]:
    return proxies.faulty(tls=tls)


@pytest.mark.parametrize(
    "program",
    [LATE_PROGRAM, REUSED_ID_PROGRAM, FORK_IN_LOOKUP_PROGRAM],
    ids=["after the main thread", "with an ancestor's ID", "forked during a lookup"],
)
def test_calls_work_at_any_point_of_a_process_s_life(program: str, account: str) -> None:
    url = URLS[-1].replace("127.0.0.1", "localhost")
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", program]
    ended = subprocess.run([*command, url, TOKEN, account], capture_output=True, timeout=120)
    assert (ended.stderr.decode(), ended.stdout.count(b"None")) == ("", 2)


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


@pytest.mark.parametrize("has_own_authority", [True, False])
def test_a_forked_process_shares_no_tls_context_with_its_parent(
    https_urls: list[str], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_own_authority: bool
) -> None:
    used: list[set[ssl.SSLContext]] = []
    wrap = ssl.SSLContext.wrap_bio

    def note(context: ssl.SSLContext, *arguments: Any, **options: Any) -> ssl.SSLObject:
        used[-1].add(context)
        return wrap(context, *arguments, **options)

    monkeypatch.setattr(ssl.SSLContext, "wrap_bio", note)
    client = Client(https_urls, TOKEN, ca=tmp_path / "ca.pem" if has_own_authority else None)
    for forks in range(2):
        used.append(set())
        monkeypatch.setattr("twinrun._process._forks", forks)
        with contextlib.suppress(Misconfigured):
            client.get("account/a")
    client.close()
    assert all(used)
    assert not used[0] & used[1]


def test_a_certificate_that_is_not_trusted_is_named(https_urls: list[str], account: str) -> None:
    with Client(https_urls, TOKEN) as client, pytest.raises(Misconfigured, match="certificate"):
        client.invoke(account, "deposit", {"amount": 1}, key="k")


def test_a_url_that_leads_to_no_keeper_is_named(proxies: Proxies, account: str) -> None:
    def stranger() -> str:
        """It leads to a keeper from its second request on, so a resend would succeed."""
        return proxies.faulty(lambda _: httpx.Response(404, text="<h1>Not Found</h1>"))[0]

    wrong = (f"{URLS[0]}/v1", URLS[0].replace("http:", "https:"))
    for url in (stranger(), *wrong):
        with Client(url, TOKEN) as client, pytest.raises(Misconfigured, match=url):
            client.get(account, timeout=5)
    for url in wrong:
        with Client(url, TOKEN) as client, pytest.raises(Misconfigured, match=url):
            client.invoke(account, "deposit", {"amount": 1}, key="k", timeout=5)
    # A proxy's error page looks the same as a stranger's, and may follow a write that ran.
    for url in (stranger(), f"{stranger()}/twinrun"):
        named = f"outcome is unknown: {url}: .* not from Twinrun"
        with Client(url, TOKEN) as client, pytest.raises(Unavailable, match=named):
            client.invoke(account, "deposit", {"amount": 1}, key="k", timeout=5)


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
