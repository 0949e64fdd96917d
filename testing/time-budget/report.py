#!/usr/bin/env python3
"""Prints where a run's time went, as Markdown tables, from the records of record.py."""

import argparse
import gzip
import json
import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import fmean

STAGES = [("call", stage) for stage in ("prelude", "queue", "crew", "log")] + [
    ("send", stage) for stage in ("queue", "crew", "log")
]
BUCKET = re.compile(r'twinrun_stage_seconds_bucket\{origin="(\w+)",stage="(\w+)",le="(.+)"\}')
COMMITTED = "twinrun_committed_total"


@dataclass
class Span:
    """What one machine did between two samples."""

    machine: str
    role: str
    cores: int
    change: dict[str, float]

    def total(self, prefix: str) -> float:
        return sum(value for name, value in self.change.items() if name.startswith(prefix))

    def rate(self, *prefixes: str) -> float:
        return sum(map(self.total, prefixes)) / self.change["time"]

    def of_stage(self, part: str, origin: str, stage: str) -> float:
        return self.total(f'twinrun_stage_seconds_{part}{{origin="{origin}",stage="{stage}"')

    def mean_ms(self, origin: str, stage: str) -> float:
        return 1e3 * self.of_stage("sum", origin, stage) / self.count(origin, stage)

    def count(self, origin: str, stage: str) -> float:
        return max(1, self.of_stage("count", origin, stage))

    def busiest_lane(self) -> float:
        lanes = (it for name, it in self.change.items() if name.startswith("running keeper/lane"))
        return max(lanes, default=0) / self.change["time"]


def spans_of(file: Path) -> list[Span]:
    record = json.loads(gzip.decompress(file.read_bytes()))
    machine = file.name.removesuffix(".json.gz").partition(".")[2]
    spans = []
    for before, after in pairwise(record["samples"]):
        # A keeper that was down, or has started again, has no count to compare.
        is_counted = 0 <= before.get(COMMITTED, -1) <= after.get(COMMITTED, -1)
        names = [name for name in after if is_counted or not name.startswith("twinrun_")]
        change = {name: after[name] - before.get(name, 0) for name in names}
        spans.append(Span(machine, record["role"], record["cores"], change))
    return spans


def joined(spans: Sequence[Span]) -> Span:
    names = {name for span in spans for name in span.change}
    change = {name: sum(span.change.get(name, 0) for span in spans) for name in names}
    return Span(spans[0].machine, spans[0].role, spans[0].cores, change)


def spread(values: Iterable[float]) -> list[float]:
    """The value that half of them stay within, the one for 90%, and the last."""
    ranked = sorted(values)
    return [ranked[round(share * (len(ranked) - 1))] for share in (0.5, 0.9, 1)]


def table(title: str, heading: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    def show(cell: str | float) -> str:
        return cell if isinstance(cell, str) else f"{cell:,.0f}" if cell >= 100 else f"{cell:.3g}"

    print(f"{title}\n")
    for row in [heading, ["---"] * len(heading), *rows]:
        print("| " + " | ".join(map(show, row)) + " |")
    print()


def bucket_ms(span: Span, origin: str, stage: str, share: float) -> str:
    buckets = sorted(
        (float(match[3]) * 1e3, count)
        for name, count in span.change.items()
        if (match := BUCKET.match(name)) and match.group(1, 2) == (origin, stage)
    )
    wanted = share * span.count(origin, stage)
    for (low, _), (high, count) in pairwise([(0.0, 0.0), *buckets]):
        if count >= wanted:
            return f"{low:g} to {high:g}"
    return ""


def print_stages(keepers: Sequence[Span]) -> None:
    leaders = [it for it in keepers if it.total(COMMITTED) > 0]
    whole = joined(leaders)
    heading = ["Stage, ms", "Mean", "p50", "p99", "Half of the keepers", "90%", "The last"]
    rows: list[Sequence[str | float]] = [
        [
            " ".join(stage),
            whole.mean_ms(*stage),
            *(bucket_ms(whole, *stage, share) for share in (0.5, 0.99)),
            *spread(it.mean_ms(*stage) for it in leaders),
        ]
        for stage in STAGES
    ]
    table("Percentiles are buckets. The last three columns rank keepers' means.", heading, rows)


MEASURES: dict[str, Callable[[Span], float]] = {
    "Cores in Twinrun's own code": lambda it: (
        it.rate("running ")
        - it.rate("running other")
        - it.rate("kernel ")
        + it.rate("kernel other")
    ),
    "Cores in its system calls": lambda it: it.rate("kernel ") - it.rate("kernel other"),
    "Cores in other programs": lambda it: it.rate("running other"),
    "Cores idle": lambda it: it.rate("cpu idle", "cpu iowait"),
    "Cores taken by other tenants": lambda it: it.rate("cpu steal"),
    "Threads that wait for a core": lambda it: it.rate("runnable "),
    "The disk is busy, %": lambda it: 100 * it.rate("disk busy"),
    "MB written a second": lambda it: it.rate("disk written_bytes") / 1e6,
    "Packets a second": lambda it: it.rate("net rx_packets", "net tx_packets"),
    "MB a second on the network": lambda it: it.rate("net rx_bytes", "net tx_bytes") / 1e6,
}
KEEPER_MEASURES: dict[str, Callable[[Span], float]] = {
    "Commits a second": lambda it: it.rate(COMMITTED),
    "The busiest lane runs, %": lambda it: 100 * it.busiest_lane(),
    "Lanes that wait for a core": lambda it: it.rate("runnable keeper/lane"),
}


def print_machines(machines: Sequence[Span]) -> None:
    role, cores = machines[0].role, machines[0].cores
    measures = MEASURES | (KEEPER_MEASURES if role == "keepers" else {})
    rows: list[Sequence[str | float]] = [
        [name, fmean(map(measure, machines)), *spread(map(measure, machines))]
        for name, measure in measures.items()
    ]
    heading = ["Each machine", "Mean", "Half", "90%", "The last"]
    table(f"{len(machines)} {role}, with {cores} cores each.", heading, rows)


def print_threads(machines: Sequence[Span]) -> None:
    cores: dict[str, float] = {}
    for machine in machines:
        for name in (name for name in machine.change if name.startswith("running ")):
            kind = re.sub(r"[- ]?\d+$", "", name.removeprefix("running "))
            kind = f"{machine.role}: {kind}"
            cores[kind] = cores.get(kind, 0) + machine.change[name] / machine.change["time"]
    ranked = sorted(cores.items(), key=lambda it: -it[1])
    table("The whole cluster.", ["Threads", "Cores"], [it for it in ranked if it[1] >= 0.1])


def print_slowest(spans: Sequence[Span]) -> None:
    def wait_ms(span: Span) -> float:
        return sum(span.mean_ms("call", stage) for stage in ("queue", "crew", "log"))

    ranked = sorted((it for it in spans if it.total(COMMITTED) > 0), key=wait_ms)
    nine_tenths, last = len(ranked) * 9 // 10, ranked[len(ranked) * 99 // 100 :]
    groups = [joined(ranked[:nine_tenths]), joined(ranked[nine_tenths:]), joined(last)]
    rows: list[Sequence[str | float]] = [
        [" ".join(stage) + ", ms", *(it.mean_ms(*stage) for it in groups)] for stage in STAGES
    ]
    rows += [
        [name, *map(measure, groups)] for name, measure in (MEASURES | KEEPER_MEASURES).items()
    ]
    slowest = ", ".join(sorted({it.machine for it in last}))
    title = f"Keepers' intervals, ranked by their calls' wait. The slowest 1% were on {slowest}."
    table(title, ["In an interval", "The quickest 90%", "The slowest 10%", "The slowest 1%"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="NAME.MACHINE.json.gz")
    records = [spans_of(file) for file in parser.parse_args().records]
    machines = [joined(spans) for spans in records]
    print_stages([it for it in machines if it.role == "keepers"])
    for role in sorted({it.role for it in machines}):
        print_machines([it for it in machines if it.role == role])
    print_threads(machines)
    print_slowest([span for spans in records for span in spans if span.role == "keepers"])


if __name__ == "__main__":
    main()
