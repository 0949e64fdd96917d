#!/usr/bin/env python3
"""Runs `twinrun bench` on this host, with what it cannot do alone, and prints its figures briefly.

Every argument that is not listed here goes to `twinrun bench`. Data goes under $TMPDIR.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

# The first line of progress comes so long after the measured seconds have begun.
FIRST_PROGRESS_S = 9
Process = subprocess.Popen[str]


class Host:
    """The programs that this run has started, and their folder."""

    def __init__(self, program: str, stack: ExitStack) -> None:
        self.program, self.stack = os.path.abspath(program), stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.file = self.folder / "cluster/cluster.json"
        self.processes: dict[str, Process] = {}

    def start(self, name: str, *argv: object) -> Process:
        with (self.folder / f"{name}.out").open("w") as out, self.log(name).open("w") as log:
            process = subprocess.Popen(list(map(str, argv)), stdout=out, stderr=log, text=True)
        self.processes[name] = process
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return process

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def lines(self, name: str) -> list[Any]:
        lines = (self.folder / f"{name}.out").read_text().splitlines()
        return [json.loads(line) for line in lines if line.startswith("{")]

    def ask(self, *words: object) -> str:
        argv = [self.program, *map(str, words)]
        done = subprocess.run(argv, capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"{words[0]} failed: {done.stderr[-400:]}")
        return done.stdout

    def await_cluster(self, name: str, process: Process) -> None:
        while not self.file.exists():
            self.pause(name, process)

    def await_load(self, name: str, process: Process) -> None:
        while "load: " not in self.log(name).read_text():
            self.pause(name, process)

    def pause(self, name: str, process: Process) -> None:
        if process.poll() is not None:
            raise SystemExit(f"{name} has ended: {self.log(name).read_text()[-400:]}")
        time.sleep(0.05)

    def manifest(self) -> Any:
        return json.loads(self.file.read_text())

    def kill(self, names: str) -> list[Any]:
        nodes = [it for it in self.manifest()["nodes"] if re.fullmatch(names, it["name"])]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        return nodes

    def http(self, url: str, body: bytes | None = None, key: str = "") -> str:
        headers = {"Authorization": f"Bearer {self.manifest()['token']}"}
        if body:
            headers |= {"Idempotency-Key": key, "Content-Type": "application/json"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(url, body, headers), timeout=1) as answer:
            return str(answer.read().decode())

    def keeper_urls(self) -> list[str]:
        return [it["http"] for it in self.manifest()["nodes"] if it["role"] == "keeper"]


def ticks() -> tuple[int, int]:
    """Those that other tenants took, and all."""
    counts = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    return counts[7], sum(counts)


def sample(host: Host) -> Counter[str]:
    device = host.folder.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    fields = {"read": 2, "writes": 4, "written": 6, "write_ms": 7, "discarded": 13}
    fields |= {"flushes": 15, "flush_ms": 16}
    totals = Counter({name: int(disk[nth]) for name, nth in fields.items()})
    totals["stolen"], totals["ticks"] = ticks()
    for line in Path("/proc/vmstat").read_text().splitlines():
        totals[line.split()[0]] = int(line.split()[1])
    wanted = r'stage_seconds_(sum|count)\{origin="call",stage="(\w+)"\} (.+)'
    for url in host.keeper_urls():
        with suppress(OSError):
            for part, stage, value in re.findall(wanted, host.http(f"{url}/metrics")):
                totals[f"{stage} {part}"] += round(float(value) * 1e6)
    return totals


def print_samples(samples: list[Counter[str]], every: int) -> None:
    print(f"each {every} s from second {FIRST_PROGRESS_S}")
    steps = [b - a for a, b in pairwise(samples)]
    for title, above, below, scale in [
        ("log stage, 0.1 ms", "log sum", "log count", 1e4),
        ("crew stage, 0.1 ms", "crew sum", "crew count", 1e4),
        ("a flush, 0.01 ms", "flush_ms", "flushes", 100),
        ("a write, 0.01 ms", "write_ms", "writes", 100),
        ("stolen, 0.1%", "stolen", "ticks", 1000),
    ]:
        print(f"{title}:", *(round(scale * it[above] / max(1, it[below])) for it in steps))
    for name in ("written", "read", "discarded"):
        print(f"{name}, MB/s:", *(round(it[name] * 512e-6 / every) for it in steps))
    print("flushes, 100/s:", *(round(it["flushes"] / 100 / every) for it in steps))
    print("dirty, MB:", *(it["nr_dirty"] // 256 for it in samples[1:]))
    print("free, GB:", *(it["nr_free_pages"] >> 18 for it in samples[1:]))


def print_p99s(plot: Path) -> None:
    """The plot's second line is the p99, on a scale from 0.3 ms to 10 s that is 300 high."""
    points = re.findall(r'<polyline points="([^"]*)"', plot.read_text())[1].split()
    shares = [1 - float(it.split(",")[1]) / 300 for it in points]
    print("each second's p99:", *(round(0.3 * (1e4 / 0.3) ** it) for it in shares))


def print_figures(run: Any) -> None:
    for it in run.get("stages") or ([run] if "rate" in run else []):
        p50, p99, p999, answered, worst, longest, lag = (
            # Release 0.5 does not give every figure.
            "-" if name not in it else "inf" if it[name] > 1e300 else f"{it[name]:.1f}"
            for name in (
                *("p50_ms", "p99_ms", "p999_ms", "answered_p99_ms", "worst_second_p99_ms"),
                *("longest_wait_ms", "send_lag_p99_ms"),
            )
        )
        cpu = {role: round(seconds * 1000) for role, seconds in it["cpu_s_per_1000"].items()}
        print(
            f"{it['rate'] / 1000:g}: got {it['committed_per_s'] / 1000:.0f} {p50}/{p99}/{p999}",
            f"worst {worst} longest {longest} late {lag}",
            f"us {cpu['total']} k{cpu.get('keeper')} w{cpu.get('worker')}",
            *([f"answered {answered} {it['errors_by_cause']}"[:160]] if it["errors"] else []),
        )
    memory, disk = run.get("peak_memory_bytes", {}).get("keeper", 0), run.get("disk_bytes", 0)
    print(f"audit {run['audit']}", *run["audit_findings"][:3], f"seed {run['seed']}", end=" ")
    print(f"keepers' GB {memory / 1e9:.1f} disk {disk / 1e9:.1f}", end=" ")


def restart(host: Host, nodes: list[Any]) -> None:
    """Times the way until the keepers among them vote in all their shards again."""
    began = time.monotonic()
    for node in nodes:
        host.start(node["name"], *node["argv"])
    while host.processes["bench"].poll() is None:
        with suppress(OSError):
            for url in host.keeper_urls():
                host.http(f"{url}/healthz")
            print(f"healthy {time.monotonic() - began:.1f} s after the restart")
            return
        time.sleep(0.2)
    print("not healthy by the end")


def promote(host: Host, archive: Path, dev: str, flags: list[str]) -> None:
    """Kills every node under a second load, and times the way to the first new commit."""
    load = host.start("last", host.program, "bench", *flags)
    host.await_load("last", load)
    host.kill(".*")
    ended, began = datetime.now(UTC), time.monotonic()
    load.kill()
    for name in ("standby", "dev"):
        host.processes[name].terminate()
        host.processes[name].wait()
    host.file = host.folder / "new/cluster.json"
    report = host.ask(
        *("restore", archive, "--replaces", "--ended", f"{ended:%FT%T.%f}"[:-3] + "Z", "--json"),
        *("--standby", host.folder / "standby", "--dir", host.file.parent),
    )
    times = re.findall(r'"(\w+)": ?"\d{4}-[^"]*T([^"]*)"', report)[:4]
    print(f"killed at {ended:%T.%f}, restored in {time.monotonic() - began:.1f} s:", times)
    argv = ["dev", "--dir", host.file.parent, "--archive", archive, *dev.split()]
    host.await_cluster("new", cluster := host.start("new", host.program, *argv))
    url = f"{host.keeper_urls()[0]}/v1/entities/account/acct-0/deposit"
    while time.monotonic() - began < 120:
        with suppress(OSError):
            host.http(url, b'{"amount": 1}', host.ask("key").strip())
            print(f"first dated commit after {time.monotonic() - began:.1f} s")
            return
        host.pause("new", cluster)
    raise SystemExit("no dated key was committed in two minutes")


def measure(host: Host, args: argparse.Namespace, flags: list[str]) -> None:
    archive, plot, place = host.folder / "archive", host.folder / "plot.svg", host.file.parent
    if args.dev:
        archive.mkdir()
        dev = [*args.dev.split(), *(["--archive", archive] if args.standby else [])]
        host.await_cluster("dev", host.start("dev", host.program, "dev", "--dir", place, *dev))
    target = ["--cluster", str(host.file)]
    flags = [*flags, "--json", *(target if args.dev else [f"--dir={place}"])]
    if args.standby:
        while not re.search(r'"restorable_to": ?"', host.ask("status", "--json", *target)):
            time.sleep(0.5)
        follow = ["restore", archive, "--follow", "--json", "--standby", host.folder / "standby"]
        host.start("standby", host.program, *follow)
    before, started = ticks(), time.monotonic()
    bench = host.start("bench", host.program, "bench", *flags, "--plot", plot)
    if args.keep:
        host.await_cluster("bench", bench)
        periods = ["--keep-keys", args.keep, "--keep-history", args.keep]
        host.ask("retention", *target, *periods)
    samples: list[Counter[str]] = []
    if args.kill or args.sample_every or args.standby:
        host.await_load("bench", bench)
        before, loaded_at = ticks(), time.monotonic() - FIRST_PROGRESS_S
    if args.sample_every:

        def watch() -> None:
            with suppress(OSError):
                while "audit" not in host.log("bench").read_text() and bench.poll() is None:
                    due = time.monotonic() + args.sample_every
                    samples.append(sample(host))
                    time.sleep(max(0, due - time.monotonic()))

        threading.Thread(target=watch, daemon=True).start()
    if args.kill:
        time.sleep(args.kill_at - FIRST_PROGRESS_S)
        nodes = host.kill(args.kill)
        if args.restart_after:
            time.sleep(args.restart_after)
            restart(host, nodes)
    bench.wait()
    stolen, passed = (now - then for now, then in zip(ticks(), before, strict=True))
    if not (runs := host.lines("bench")):
        raise SystemExit(host.log("bench").read_text()[-400:])
    print_figures(runs[-1])
    print(f"stolen {100 * stolen / passed:.1f}% in {time.monotonic() - started:.0f} s")
    if args.kill or args.sample_every:
        print_p99s(plot)
    if samples:
        print_samples(samples, args.sample_every)
    if args.grep:
        lines = (line for log in place.glob("logs/*") for line in log.read_text().splitlines())
        found = [line for line in lines if re.search(args.grep, line)]
        print(len(found), "lines in the logs", *(line[:200] for line in found[:3]), sep=" | ")
    if args.standby:
        lags = [it["behind_s"] for it in host.lines("standby")]
        loaded = [it for it in lags[-round(time.monotonic() - loaded_at) :] if it is not None]
        print(f"standby behind, s: median {statistics.median(loaded)} most {max(loaded)},", end=" ")
        print(f"and with the funding {max(it or 0 for it in lags)}")
        promote(host, archive, args.dev, flags)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("program", help="the twinrun to run")
    parser.add_argument("--dev", help="run the cluster with `twinrun dev` and these flags")
    parser.add_argument("--keep", help="keep dated keys and history for this long, such as 60s")
    parser.add_argument("--kill", help="a pattern for the names of the nodes to kill at once")
    parser.add_argument("--kill-at", type=int, default=FIRST_PROGRESS_S, help="in this second")
    parser.add_argument("--restart-after", type=int, help="start them again after so many seconds")
    parser.add_argument("--sample-every", type=int, help="show the disk every so many seconds")
    parser.add_argument("--grep", help="count the nodes' lines of log that have this pattern")
    parser.add_argument("--standby", action="store_true", help="with --dev, follow and promote")
    args, flags = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        measure(Host(args.program, stack), args, flags)


if __name__ == "__main__":
    main()
