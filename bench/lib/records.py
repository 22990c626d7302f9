"""Reads what a run of bench/cycle left on its machines: samples, the daemons' logs and the ranks' clocks."""

import array
import bisect
import collections
import itertools
import json
import lzma
import re
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from lib.host_list import Host, read_hosts
from lib.timetable import Fault


class Step(NamedTuple):
    """As in programs/clocks.c."""

    began: float
    solved: float
    computed: float
    coupled: float
    processor_seconds: float


class State(NamedTuple):
    """What the registrar has logged of the job, from this moment on."""

    moment: float
    attempt: str
    snapshots: dict[int, str]
    rollback: str
    is_copying_home: bool

    @property
    def taking(self) -> dict[int, str]:
        """The snapshots that no rollback could use yet."""
        return {number: step for number, step in self.snapshots.items() if step not in ("InMemory", "Safe")}


class Command(NamedTuple):
    start: float
    end: float
    name: str
    status: int
    answer: Any


def contents(logs: Path, pattern: str) -> dict[str, bytes]:
    """The files that `bench/hosts pack` made of those with such names."""
    return {file.stem: lzma.decompress(file.read_bytes()) for file in sorted(logs.rglob(f"{pattern}.xz"))}


def lines(logs: Path, pattern: str) -> list[str]:
    return [line for data in contents(logs, pattern).values() for line in data.decode(errors="replace").splitlines()]


def read_json(logs: Path, name: str) -> Any:
    return json.loads("".join(lines(logs, name)) or "null")


def read_commands(logs: Path) -> list[Command]:
    rows = map(str.split, lines(logs, "commands"))
    return [Command(float(start), float(end), name, int(status), read_json(logs, f"{name}-{start}.json")) for name, start, end, status in rows]


def read_faults(logs: Path) -> list[Fault]:
    return sorted((Fault(*json.loads(line)) for line in lines(logs, "*.faults")), key=lambda fault: fault.began)


def moment_of(line: str) -> float:
    return datetime.fromisoformat(line.split()[0]).timestamp()


class Machine:
    def __init__(self, host: Host, logs: Path) -> None:
        self.name, self.domain = host.name, host.domain
        self.group = f"{'home' if host.domain == 'home' else 'cloud'} {host.role}s"
        self.columns, *rows = map(str.split, lines(logs, f"{host.name}.samples"))
        self.samples = [list(map(float, row)) for row in rows if len(row) == len(self.columns)]
        self.marks = collections.defaultdict[str, list[tuple[float, int]]](list)
        for line in lines(logs, f"{host.name}.log"):
            if found := re.search(r"timeline: (\w+) m(\d+)", line):
                self.marks[found[1]].append((moment_of(line), int(found[2])))

    def totals(self, moment: float) -> list[float]:
        at = bisect.bisect(self.samples, [moment], 1, len(self.samples) - 1)
        before, after = self.samples[at - 1 : at + 1]
        return [old + (new - old) * (moment - before[0]) / (after[0] - before[0]) for old, new in zip(before, after)]

    def used(self, start: float, end: float) -> dict[str, float]:
        return {name: new - old for name, old, new in zip(self.columns, self.totals(start), self.totals(end))}

    def marked(self, step: str, start: float, end: float) -> list[float]:
        return [moment for moment, _ in self.marks[step] if start <= moment <= end]


def read_machines(hosts: Path, logs: Path) -> list[Machine]:
    """Those that have left samples. A machine with two roles has them under its first."""
    sampled = {file.name for file in logs.rglob("*.samples.xz")}
    return [Machine(host, logs) for host in read_hosts(hosts) if f"{host.name}.samples.xz" in sampled]


def read_states(logs: Path, job: str) -> list[State]:
    states: list[State] = []
    for line in sorted(line for line in lines(logs, "*registrar*.log") if f'name="{job}"' in line):
        attempt, rollback = (re.findall(pattern, line) for pattern in [r"attempt=Some\(\(\S+ (\w+)", r"rollback=Some\((\w+)"])
        snapshots = {int(number): step for number, step in re.findall(r"\((\d+), (\w+), ", line)}
        state = State(moment_of(line), "".join(attempt), snapshots, "".join(rollback), ", Sending)" in line)
        if not states or state[1:] != states[-1][1:]:
            states.append(state)
    return states


def read_clocks(logs: Path, job: str) -> list[list[Step]]:
    """Each rank's steps, or none if the job did not end well."""
    values = array.array("d", b"".join(contents(logs, f"{job}.clocks").values()) or bytes(16))
    ranks, count, width = int(values[0]), int(values[1]), len(Step._fields)
    steps = [Step(*values[at : at + width]) for at in range(2, len(values), width)]
    return [steps[rank * count : (rank + 1) * count] for rank in range(ranks)]


class Records:
    def __init__(self, hosts: Path, logs: Path) -> None:
        self.machines = read_machines(hosts, logs)
        self.states = read_states(logs, "burst")
        self.commands = read_commands(logs)
        self.zero = float(dict(map(str.split, lines(logs, "starts")))["burst"])

    def places(self, moment: float) -> dict[int, Machine]:
        marks = [(at, rank, it) for it in self.machines for at, rank in it.marks["start"] + it.marks["running"] if at <= moment]
        return {rank: machine for _, rank, machine in sorted(marks, key=lambda mark: mark[0])}

    def command(self, *names: str) -> Command:
        return next(command for command in self.commands if command.name in names)


def spans(states: list[State], labels: Iterable[str]) -> Iterator[tuple[str, float, float]]:
    """The times for which each label held."""
    firsts = [(label, next(run)[1].moment) for label, run in itertools.groupby(zip(labels, states), lambda pair: pair[0])]
    return ((label, start, end) for (label, start), (_, end) in itertools.pairwise(firsts) if label)


def events(states: list[State]) -> list[tuple[str, float, float]]:
    """Each move, rollback, copy home and snapshot, with its start and end. They may overlap."""
    found = [*spans(states, ("move" * (state.attempt in ("Staging", "Preparing")) for state in states))]
    found += spans(states, ("rollback" * bool(state.rollback) for state in states))
    found += spans(states, ("copy home" * state.is_copying_home for state in states))
    for number in {number for state in states for number in state.snapshots}:
        found += spans(states, (f"snapshot {number}" * (number in state.taking) for state in states))
    return sorted(found, key=lambda event: event[1])
