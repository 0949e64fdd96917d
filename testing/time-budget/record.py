#!/usr/bin/env python3
"""Samples what one machine does during a run, for report.py. Every value is a running total."""

import argparse
import gzip
import json
import os
import re
import ssl
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
WANTED_METRICS = re.compile(r"twinrun_(stage_seconds_|(committed|overloaded|elections)_total)")

Totals = dict[str, float]


def processors() -> Totals:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {f"cpu {state}": int(n) * TICK_S for state, n in zip(CPU_STATES, ticks, strict=False)}


def network(interface: str) -> Totals:
    folder = Path("/sys/class/net", interface, "statistics")
    names = ("rx_packets", "tx_packets", "rx_bytes", "tx_bytes")
    return {f"net {name}": int((folder / name).read_text()) for name in names}


def disk(data: Path) -> Totals:
    device = data.stat().st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {"disk written_bytes": int(stat[6]) * 512, "disk busy": int(stat[9]) / 1e3}


class Threads:
    """The time of each program's threads, which goes on counting those that have ended."""

    def __init__(self) -> None:
        self.last: dict[tuple[str, str], Totals] = {}

    def totals(self) -> Totals:
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                self.read(process)
        sums: Counter[str] = Counter()
        for times in self.last.values():
            sums.update(times)
        return dict(sums)

    def read(self, process: Path) -> None:
        words = (process / "cmdline").read_text().split("\0")
        if not words[0]:
            return
        program = Path(words[0]).name
        is_ours = program == "twinrun"
        for task in (process / "task").iterdir():
            thread = (task / "comm").read_text().strip()
            name = f"{words[1]}/{thread}" if is_ours else "other programs"
            running, runnable, _ = (task / "schedstat").read_text().split()
            kernel = (task / "stat").read_text().rpartition(")")[2].split()[12]
            self.last[process.name, task.name] = {
                f"running {name}": int(running) / 1e9,
                f"runnable {name}": int(runnable) / 1e9,
                f"kernel {name}": int(kernel) * TICK_S,
            }


def metrics(url: str, credentials: Path) -> Totals:
    token = (credentials / "tokens/metrics.token").read_text().strip()
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    trust = ssl.create_default_context(cafile=credentials / "ca.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
    )
    with opener.open(request, timeout=5) as answer:
        lines = [line.rpartition(" ") for line in answer.read().decode().splitlines()]
    return {name: float(value) for name, _, value in lines if WANTED_METRICS.match(name)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--role", required=True)
    parser.add_argument("--start-at", type=int, required=True, help="in seconds since 1970")
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--every", type=int, default=2, help="seconds between samples")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--data", type=Path, required=True, help="a folder on the data's disk")
    parser.add_argument("--metrics", help="the URL of a keeper's metrics")
    parser.add_argument("--files", type=Path, help="the cluster's credentials, for --metrics")
    args = parser.parse_args()

    # On a machine with one core, a sample would otherwise hold up the worker.
    os.nice(19)
    threads, samples = Threads(), []
    for second in range(0, args.seconds + 1, args.every):
        time.sleep(max(0, args.start_at + second - time.time()))
        totals = {"time": time.time()} | processors() | threads.totals()
        totals |= network(args.interface) | disk(args.data)
        # A keeper that a fault has stopped leaves a sample with no metrics.
        with suppress(OSError):
            totals |= metrics(args.metrics, args.files) if args.metrics else {}
        samples.append({name: round(value, 4) for name, value in totals.items()})
    record = {"role": args.role, "cores": os.cpu_count(), "samples": samples}
    args.output.write_bytes(gzip.compress(json.dumps(record).encode()))


if __name__ == "__main__":
    main()
