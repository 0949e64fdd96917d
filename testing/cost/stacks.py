#!/usr/bin/env python3
"""Turns callgrind's counts into whole stacks, inlined functions included, and sums them.

Where one function calls another from several places, the callee's counts are shared out between
them by the instructions that each place caused.
"""

import argparse
import pickle
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

# A function's name, and its file and line.
Frame = tuple[str, str]
Stack = tuple[Frame, ...]
Classes = Sequence[tuple[str, str]]

# Each of our events is the sum of these of callgrind's.
EVENTS = {
    "instructions": ["Ir"],
    "data_misses": ["DLmr", "DLmw"],
    "code_misses": ["ILmr"],
    "l1_misses": ["I1mr", "D1mr", "D1mw"],
}
# The leader's and the follower's counts go to the first stage that matches a frame.
STAGES = [
    ("decode (reader thread)", r"role_\w+_reader"),
    ("guess and accept", r"Leader::handle_stream|Sends::announce|Proposal::accept"),
    ("send and reply", r"Leader::act_on|Sends::poll"),
    ("encode outputs", r"send_outputs"),
    ("prove and store", r"Replica::prove|ShardState::agree"),
    ("apply", r"Replica::apply|ShardState::apply"),
    ("propose and encode", r"Replicator::propose|take_entries|step_agreed"),
    ("dispatch", r"start_run|Queues>::dispatch|Scheduler::flush|start_prelude"),
    ("queue", r"Queues>?::(admit|end_run|take_run|dependency_of|finish_prelude|note_held)"),
    ("admit", r"Lane>::handle_call|Admission::poll"),
    (
        "report and compare",
        r"Lane::handle_worker|Leader::handle_ended|Endings<G>::poll|Scheduler::poll",
    ),
    ("replication", r"twinrun_replication::|Replica::(act|handle|submit)"),
    ("rest of the pass", r""),
]
# Every role's counts go to the first kind that matches a frame. These cut across the stages.
KINDS = [
    ("allocator", r"__rust_(alloc|dealloc|realloc)|Counting as|alloc::alloc::"),
    ("memcpy, memmove", r"^__mem(cpy|move|set)"),
    ("hashing", r"xxhash_rust|twox_hash|blake3|sha2::"),
    ("LZ4", r"LZ4_|lz4::"),
    ("UTF-8 checks", r"from_utf8|run_utf8_validation"),
    ("postcard, encoding", r"codec::encode_into"),
    ("postcard, decoding", r"codec::decode|postcard::de::"),
    ("JSON", r"serde_json|proto::json|lossless"),
    ("drops", r"drop_in_place"),
    ("clones", r"Clone>::clone"),
    ("hash maps", r"hashbrown|foldhash"),
    ("B-trees", r"collections::btree"),
    ("the store", r"twinrun_storage"),
    ("the rest", r""),
]
# How many nodes share each role's work on one commit.
SHARED_BY = {"follower": 2, "worker_socket": 3, "worker_runs": 3, "worker_preludes": 3}
ESCAPES = {"LT": "<", "GT": ">", "RF": "&", "C": ",", "LP": "(", "RP": ")", "BP": "*"}


class Call(NamedTuple):
    address: int
    callee: str
    instructions: int


class Profile:
    """Callgrind's dump. Each function is listed once for each chain of callers."""

    def __init__(self, dump: Path) -> None:
        self.own: dict[str, list[tuple[int, list[int]]]] = defaultdict(list)
        self.calls: dict[str, list[Call]] = defaultdict(list)
        self.objects: dict[str, str] = {}
        names: dict[tuple[str, str], str] = {}
        function = callee = file = ""
        columns: list[list[int]] = []
        for line in dump.open():
            if line.startswith("0x"):
                address, _, *numbers = line.split()
                counts = [sum(int(numbers[n]) for n in it if n < len(numbers)) for it in columns]
                if callee:
                    self.calls[function].append(Call(int(address, 16), callee, counts[0]))
                else:
                    self.own[function].append((int(address, 16), counts))
                callee = ""
            elif line.startswith("events:"):
                columns = [[line.split()[1:].index(n) for n in it] for it in EVENTS.values()]
            elif found := re.match(r"(c?)(fn|ob)=(\(\d+\)) ?(.*)", line):
                name = names.setdefault((found[2], found[3]), found[4])
                match found[1] + found[2]:
                    case "fn":
                        function, self.objects[name] = name, file
                    case "cfn":
                        callee = name
                    case "ob":
                        file = name


@cache
def demangle(name: str) -> str:
    name = re.sub(r"::h[0-9a-f]{16}.*| \(\.llvm.*", "", name).replace("..", "::")
    name = re.sub(r"\$u(\w\w)\$", lambda it: chr(int(it[1], 16)), name)
    return re.sub(r"\$(\w+?)\$", lambda it: ESCAPES.get(it[1], it[0]), name).replace("_<", "<")


def symbolize(binary: str, addresses: list[int]) -> Iterator[tuple[int, Stack]]:
    asked = "".join(f"{it:#x}\n" for it in addresses)
    found = subprocess.check_output(["llvm-symbolizer", "-e", binary], input=asked, text=True)
    for address, text in zip(addresses, found.split("\n\n"), strict=False):
        lines = text.split("\n")
        paths = (it.rsplit(":", 1)[0] for it in lines[1::2])
        places = (re.sub(r".*?/(crates|examples|testing)/|.*/", "", it, count=1) for it in paths)
        yield address, tuple(zip(map(demangle, lines[::2]), places, strict=True))[::-1]


def fold(prefix: str) -> None:
    dumps = Path(prefix).parent.glob(Path(prefix).name + ".out*-01")
    profile, binary = Profile(max(dumps, key=lambda it: it.stat().st_size)), prefix + ".bin"
    own, calls = profile.own, profile.calls
    ours = {it for it, file in profile.objects.items() if file == binary}
    frames = dict(symbolize(binary, sorted({at[0] for it in ours for at in own[it] + calls[it]})))
    whole: Counter[str] = Counter()
    for call in (call for made in calls.values() for call in made):
        whole[call.callee] += call.instructions
    stacks: dict[Stack, list[float]] = defaultdict(lambda: [0.0] * len(EVENTS))

    def at(function: str, address: int) -> Stack:
        is_known = function in ours and frames[address][0][1] != "??:0"
        return frames[address] if is_known else ((function.split("'")[0], ""),)

    def walk(function: str, above: Stack, share: float, path: set[str]) -> None:
        for address, counts in own[function]:
            sums = stacks[above + at(function, address)]
            for event, count in enumerate(counts):
                sums[event] += count * share
        for address, callee, cost in calls[function]:
            if cost and callee not in path:
                part = share * cost / whole[callee]
                walk(callee, above + at(function, address), part, path | {callee})

    for function in list(own):
        if "::role_" in function.split("'")[0]:
            walk(function, (), 1.0, {function})
    Path(prefix + ".stacks").write_bytes(pickle.dumps(dict(stacks)))


def load(prefix: str) -> Iterator[tuple[str, Stack, list[float]]]:
    """Counts are for each commit, or each entry if there are none, and for one replica or copy."""
    commits, entries = map(int, Path(prefix + ".txt").read_text().split()[1:4:2])
    for stack, counts in pickle.loads(Path(prefix + ".stacks").read_bytes()).items():
        role = stack[0][0].split("role_")[1]
        divisor = (commits or entries) * SHARED_BY.get(role.removesuffix("_reader"), 1)
        yield role, stack, [it / divisor for it in counts]


def classifier(classes: Classes) -> Callable[[Stack], str]:
    @cache
    def rank(name: str) -> int:
        return next(n for n, (_, pattern) in enumerate(classes) if re.search(pattern, name))

    return lambda stack: classes[min(rank(name) for name, _ in stack)][0]


def report(prefix: str) -> None:
    cells: dict[tuple[str, str], float] = defaultdict(float)
    stage, kind = classifier(STAGES), classifier(KINDS)
    roles = set()
    for role, stack, counts in load(prefix):
        node = role.removesuffix("_reader")
        roles.add(node)
        for event, count in zip(EVENTS, counts, strict=True):
            cells[event, node] += count
        cells[kind(stack), node] += counts[0]
        cells[stage(stack), node] += counts[0]
        cells[stage(stack), node + " misses"] += counts[1] + counts[2]

    def table(title: str, rows: Sequence[str], columns: Sequence[str]) -> None:
        print(f"\n{title:24}" + "".join(f"{it:>16}" for it in columns))
        for row in rows:
            print(f"{row:24}" + "".join(f"{cells[row, it]:16.1f}" for it in columns))

    print(Path(prefix + ".txt").read_text(), end="")
    table("event", list(EVENTS), sorted(roles))
    table("instructions by kind", list(dict(KINDS)), sorted(roles))
    keepers = ["leader", "leader misses", "follower", "follower misses"]
    table("instructions by stage", list(dict(STAGES)), keepers)


def is_ours(frame: Frame) -> bool:
    return "/src/" in frame[1]


def below(prefix: str, role: str, frame: str) -> Iterator[tuple[Stack, int, list[float]]]:
    """The role's stacks that hold the frame, each with the frame's depth."""
    matches = cache(re.compile(frame).search)
    for of, stack, counts in load(prefix):
        depth = next((n for n, (name, _) in enumerate(stack) if matches(name)), None)
        if of == role and depth is not None:
            yield stack, depth, counts


def show(sums: list[float], label: str) -> None:
    print(f"{sums[0]:6.0f} {sums[1]:5.1f} {sums[2]:5.1f} {label}")


def tree(prefix: str, role: str, frame: str, least: float) -> None:
    sums: dict[tuple[str, ...], list[float]] = defaultdict(lambda: [0.0] * len(EVENTS))
    shorten = cache(lambda name: re.sub(r"(\w+::)+(?=\w+::[\w{<])", "", name)[:70])
    for stack, depth, counts in below(prefix, role, frame):
        path: tuple[str, ...] = ()
        for above, this in zip((stack[depth], *stack[depth:]), stack[depth:], strict=False):
            if is_ours(above) or is_ours(this) or not this[1]:
                path += (shorten(this[0]) + (f" @{above[1]}" if is_ours(above) and path else ""),)
                sums[path] = [a + b for a, b in zip(sums[path], counts, strict=True)]
    shown = [path for path, counts in sums.items() if counts[0] >= least]
    shown.sort(key=lambda it: [(-sums[it[: n + 1]][0], name) for n, name in enumerate(it)])
    for path in shown:
        show(sums[path], " " * len(path) + path[-1])


def callers(prefix: str, role: str, frame: str, by: str, top: int) -> None:
    sums: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(EVENTS))
    for stack, depth, counts in below(prefix, role, frame):
        lines = [it[1] for it in stack[: depth or None] if is_ours(it)]
        for label in ("in all", " < ".join(lines[::-1][:3])):
            sums[label] = [a + b for a, b in zip(sums[label], counts, strict=True)]
    for label in sorted(sums, key=lambda it: -sums[it][list(EVENTS).index(by)])[: top + 1]:
        show(sums[label], label)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(run: Callable[..., None], summary: str, *names: str) -> argparse.ArgumentParser:
        added = commands.add_parser(run.__name__, help=summary)
        added.set_defaults(run=run)
        for name in ("prefix", *names):
            added.add_argument(name)
        return added

    command(fold, "read callgrind's dump")
    command(report, "sum by role, stage and kind of work")
    down = command(tree, "instructions, data misses and code misses, top down", "role")
    down.add_argument("frame", nargs="?", default="role_")
    down.add_argument("--least", type=float, default=200)
    up = command(callers, "the same, by the project's lines that lead to a frame", "role")
    up.add_argument("frame", nargs="?", default="role_")
    up.add_argument("--by", choices=EVENTS, default="instructions")
    up.add_argument("--top", type=int, default=30)
    arguments = vars(parser.parse_args())
    sys.setrecursionlimit(10_000)
    arguments.pop("run")(**arguments)


if __name__ == "__main__":
    main()
