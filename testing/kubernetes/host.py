"""Commands, logs and waiting, inside the namespaces that .ci/kubernetes makes."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

SCRATCH = Path("/run")
"""A tmpfs of the check's own covers it, as `ip netns` keeps its files there."""
LOGS = SCRATCH / "logs"
PATIENCE = 120
"""Seconds after which something is taken never to happen. Nothing is expected to need them."""


class CommandError(Exception):
    pass


def run(*words: str | Path) -> str:
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)
    return output_of(done)


def output_of(done: subprocess.CompletedProcess[str]) -> str:
    if done.returncode != 0:
        raise CommandError(f"{done.args}: {done.stdout}{done.stderr}")
    return done.stdout


def start(log_name: str, *words: str | Path) -> subprocess.Popen[bytes]:
    with (LOGS / log_name).open("ab") as log:
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def wait_until(what: str, holds: Callable[[], object]) -> None:
    """A command or a connection that fails counts as "not yet"."""
    deadline, cause = time.monotonic() + PATIENCE, None
    while time.monotonic() < deadline:
        try:
            if holds():
                return
        except (CommandError, OSError) as error:
            cause = error
        time.sleep(0.2)
    raise AssertionError(f"waited in vain until {what}") from cause


def make_scratch() -> None:
    run("mount", "--types", "tmpfs", "--options", "mode=755", "tmpfs", SCRATCH)
    LOGS.mkdir()


def print_logs() -> None:
    for log in sorted(LOGS.iterdir()):
        lines = log.read_text(errors="replace").splitlines()[-10:]
        print(f"--- {log.name}", *(line[:400] for line in lines), sep="\n")
