"""Reads what a run of bench/cycle left on its machines: samples, the daemons' logs and the ranks' clocks."""

import array
import bisect
import collections
import re
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from host_list import Host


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


def lines(logs: Path, pattern: str) -> list[str]:
    return [line for file in sorted(logs.rglob(pattern)) for line in file.read_text().splitlines()]


def moment_of(line: str) -> float:
    return datetime.fromisoformat(line.split()[0]).timestamp()


class Machine:
    def __init__(self, host: Host, logs: Path) -> None:
        self.name, self.domain = host.name, host.domain
        self.group = f"{'home' if host.domain == 'home' else 'cloud'} {host.role}s"
        self.columns, *rows = (line.split() for line in lines(logs, f"{host.name}.samples"))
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


def read_states(logs: Path, job: str) -> list[State]:
    states: list[State] = []
    for line in sorted(line for line in lines(logs, "*registrar*.log") if f'name="{job}"' in line):
        attempt, rollback = (re.findall(pattern, line) for pattern in [r"attempt=Some\(\(\S+ (\w+)", r"rollback=Some\((\w+)"])
        snapshots = {int(number): step for number, step in re.findall(r"\((\d+), (\w+), \w+\)", line)}
        state = State(moment_of(line), "".join(attempt), snapshots, "".join(rollback))
        if not states or state[1:] != states[-1][1:]:
            states.append(state)
    return states


def read_clocks(logs: Path, job: str) -> list[list[Step]]:
    """Each rank's steps."""
    values = array.array("d", next(logs.rglob(f"{job}.clocks")).read_bytes())
    ranks, count, width = int(values[0]), int(values[1]), len(Step._fields)
    steps = [Step(*values[at : at + width]) for at in range(2, len(values), width)]
    return [steps[rank * count : (rank + 1) * count] for rank in range(ranks)]
