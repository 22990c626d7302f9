"""The rows of `attrition`: what each does to a burst, and what it measures."""

import argparse
import math
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from typing import Any, NamedTuple

from lib.causeway_lab import CAUSEWAY, Job, Lab, Word, longest_gap, sleep_until, step_at

BOOT_SECONDS = 10
NOTICE_SECONDS = 30
SETTLING_SECONDS = 3
# After a rollback, slow steps are put down to it for so long.
WARMING_SECONDS = 2
FILES = "--tile-files 400 --shared-file 200 --output job --history job/history".split()
# The lab's usual rate, at which a move is bound by the nodes and not by the link.
FAST_MBIT = 10000

# Competes for the node's core until a file appears. A mean below one makes its share of the time vary.
LOAD = """
import os, random, sys, time
end, mean, draw = sys.argv[1], float(sys.argv[2]), random.Random(sys.argv[3])
lasting, passing = draw.gauss(0, 1), draw.gauss(0, 1)
while not os.path.exists(end):
    passing = 0.65 * passing + 0.76 * draw.gauss(0, 1)
    duty = 1 if mean == 1 else min(1, max(0, mean + 0.3 * (0.5 * lasting + 0.866 * passing)))
    for _ in range(40):
        until = time.monotonic() + 0.1 * duty
        while time.monotonic() < until:
            pass
        time.sleep(0.1 * (1 - duty))
"""


@dataclass
class Burst:
    """The job named `job` on one lab. Times count from when it has settled in the clouds."""

    lab: Lab
    settings: argparse.Namespace
    ending: list[str]
    calm_pace: float
    draw: random.Random
    job: Job = field(init=False)
    began: float = field(init=False)
    first_epoch: int = field(init=False)
    doomed: set[str] = field(default_factory=set)
    fates: list[threading.Thread] = field(default_factory=list)
    loads: list[subprocess.Popen[bytes]] = field(default_factory=list)

    @property
    def clouds(self) -> list[str]:
        return ["east", "west"][: self.settings.clouds]

    def start(self, snapshots: str, *place: str) -> None:
        (self.lab.work / "job").mkdir(exist_ok=True)
        size = ["--memory", self.settings.memory, "--work", self.settings.work]
        model = ["-n", self.settings.ranks, "./coupled", "--iterations", 2, "--real-memory", *size, *FILES]
        self.job = self.lab.run("--name", "job", "--snapshots", snapshots, *place, *model, *self.ending)
        self.job.first_step()

    def grow(self) -> Any:
        return self.lab.ask("grow", "job", *self.clouds, "--stay", *["--spread"] * self.settings.direct, allowed=(0, 3, 4))

    def begin(self, snapshots: str = "") -> None:
        shares = ",".join(f"{cloud}:{self.settings.ranks // self.settings.clouds}" for cloud in self.clouds)
        self.start(snapshots or self.settings.snapshots, *["--on", shares] * self.settings.direct)
        if (grown := self.grow())["outcome"] != "done":
            sys.exit(f"the job did not grow: {grown['reason']}")
        time.sleep(SETTLING_SECONDS)
        self.began, self.first_epoch = time.monotonic(), grown["epoch"]

    def nodes(self) -> list[str]:
        """The cloud nodes that have ranks, and are not about to go."""
        used = {rank["node"] for rank in self.lab.ask("epochs", "job")[-1]["ranks"]}
        return sorted(node for node in used - self.doomed if not node.startswith("home"))

    def pace(self, start: float, end: float) -> float:
        sleep_until(self.began + end)
        return (step_at(self.job.steps, self.began + end) - step_at(self.job.steps, self.began + start)) / (end - start)

    def share(self, start: float = 0) -> float:
        return self.pace(start, self.settings.seconds) / self.calm_pace

    def account(self) -> str:
        """Where the seconds went that made no new step."""
        end, usual = self.began + self.settings.seconds, 1 / self.calm_pace
        lines = [(moment, line) for moment, line in self.job.lines if self.began <= moment <= end]
        steps = [(moment, int(line.split()[1])) for moment, line in lines if line.startswith("step ")]
        undone = stopped = warming = 0.0
        resumed = -math.inf
        for (then, before), (now, after) in zip(steps, steps[1:]):
            if after <= before:
                undone, stopped, resumed = undone + (before + 1 - after) * usual, stopped + now - then - usual, now
            elif then < resumed + WARMING_SECONDS:
                warming += now - then - (after - before) * usual
        phases = self.phases()
        moves = sum(phase["stall_seconds"] for phase in phases[1:] if phase["change"] == "move")
        rest = (1 - self.share()) * self.settings.seconds - undone - stopped - warming - moves
        count, pauses = (sum(phase[key] for phase in phases) for key in ("snapshots", "snapshot_stall_seconds"))
        return (
            f"{undone:.1f} s undone, {stopped:.1f} in recoveries, {warming:.1f} in slow steps after those, "
            f"{moves:.1f} in moves, and {rest:.1f} beside {count} snapshots that paused for {pauses:.1f}"
        )

    def phases(self) -> list[Any]:
        return [phase for phase in self.lab.ask("report", "job")["phases"] if (phase["epoch"] or 0) >= self.first_epoch]

    def changes(self) -> str:
        phases = self.phases()
        kinds = Counter(phase["change"] for phase in phases[1:])
        return f"{sum(phase['snapshots'] for phase in phases)} snapshots, {kinds['rollback']} rollbacks, {kinds['move']} moves"

    def on(self, node: str, *command: Word) -> subprocess.Popen[bytes]:
        words = [CAUSEWAY, "lab", "exec", self.lab.directory, node, "--", *command]
        return subprocess.Popen(list(map(str, words)), cwd="/", stdout=subprocess.DEVNULL)

    def load(self, node: str, mean: float) -> None:
        self.loads.append(self.on(node, "setsid", "-w", "python3", "-c", LOAD, self.lab.directory / "calm", mean, node))

    def doom(self, node: str, fate: Callable[[], None]) -> None:
        def meet() -> None:
            fate()
            self.doomed.discard(node)

        self.doomed.add(node)
        self.fates.append(threading.Thread(target=meet))
        self.fates[-1].start()

    def lose(self, node: str, notice: float = 0) -> None:
        """A paused node resets no connection, like one that has lost its power."""

        def fate() -> None:
            drain = self.on(node, CAUSEWAY, "drain", "--self") if notice else None
            time.sleep(notice)
            self.lab.control("pause", node)
            time.sleep(BOOT_SECONDS)
            self.lab.control("kill", node)
            self.lab.control("start", node, "--wipe")
            if drain:
                drain.wait()

        self.doom(node, fate)

    def calm_down(self) -> None:
        (self.lab.directory / "calm").touch()
        for fate in self.fates:
            fate.join()
        for load in self.loads:
            load.wait()


def calm(burst: Burst) -> str:
    burst.begin()
    return f"{burst.share():.1%}"


def steady_losses(period: float, notice: float, burst: Burst) -> str:
    """Each loss comes at a random point in its period's first third, so that none keeps step with the snapshots."""
    burst.begin()
    count = max(1, round(burst.settings.seconds / period))
    moments = []
    for number in range(count):
        moments.append(period * (number + burst.draw.uniform(0, 1 / 3)))
        sleep_until(burst.began + moments[-1])
        burst.lose(burst.draw.choice(burst.nodes()), notice)
    text = f"{burst.share():.1%} with {count} losses"
    if count > 2 and not notice:
        # Until the first, a few nodes are expected to live for hours, which a burst of real size never is.
        text += f", and {burst.pace(moments[1], moments[-1]) / burst.calm_pace:.1%} from the second to the last"
    return f"{text}; {burst.account()}"


def snapshot(burst: Burst) -> str:
    burst.begin("100000")
    job, figures = burst.job, []
    for _ in range(3):
        usual = 1 / job.pace(3)
        first = len(job.steps) - 1
        safe = burst.lab.ask("snapshot", "job")["seconds"]
        # By then the snapshot before it has been deleted.
        time.sleep(0.5)
        job.next_line("step ")
        (began, before), (ended, after) = job.steps[first], job.steps[-1]
        figures.append((ended - began - (after - before) * usual, longest_gap(job.steps, began, ended) - usual, safe))
    lost, pause, safety = (", ".join(f"{seconds:.2f}" for seconds in column) for column in zip(*figures))
    return f"each cost {lost} s of work, with a pause of {pause} s, and was safe after {safety} s"


def recovery(burst: Burst) -> str:
    """The registrars' clock tells when the ranks run."""
    burst.begin()
    figures = []
    for _ in range(3):
        burst.lab.ask("snapshot", "job")
        known, node = len(burst.phases()), burst.draw.choice(burst.nodes())
        silent = time.time()
        burst.lose(node)
        burst.fates[-1].join()
        burst.job.next_line("step ")
        last = [phase for phase in burst.phases()[known:] if phase["change"] == "rollback"][-1]
        given_up = datetime.fromisoformat(last["began"]).timestamp() - silent
        figures.append((given_up + last["stall_seconds"], given_up))
    running, waited = (", ".join(f"{seconds:.2f}" for seconds in column) for column in zip(*figures))
    return f"all ranks ran after {running} s, of which the node was waited for {waited} s"


def third(burst: Burst) -> str:
    burst.begin()
    moment = burst.settings.seconds * burst.draw.uniform(0.3, 0.4)
    sleep_until(burst.began + moment)
    period = moment / max(1, sum(phase["snapshots"] for phase in burst.phases()))
    nodes = [node for node in burst.nodes() if node.startswith("east")]
    for node in burst.draw.sample(nodes, math.ceil(len(nodes) / 3)):
        burst.lose(node)
    lost = (1 - burst.share(moment)) * (burst.settings.seconds - moment)
    undone = sum(phase["undone_seconds"] for phase in burst.phases())
    return f"{moment:.0f} s into the burst, {undone:.1f} s of work was undone, or {undone / period:.1f} periods, and {lost:.0f} s lost in all"


def move(burst: Burst) -> str:
    """A first job gives the move's bytes, and a second its time on the slow link."""
    lab, seconds = burst.lab, burst.settings.move_seconds

    def undisturbed() -> Any:
        burst.start(burst.settings.snapshots)
        grown, targets[:] = burst.grow(), burst.nodes()
        lab.ask("cancel", "job")
        burst.job.ends_within(60)
        shutil.rmtree(lab.work / "job")
        return grown

    def lose_targets() -> None:
        for node in burst.draw.sample(targets, min(3, len(targets))):
            time.sleep(usual / 4)
            burst.lose(node)

    targets: list[str] = []
    lab.control("set", "--mbit", math.ceil(undisturbed()["wide_area_bytes"] * 8e-6 / seconds / len(burst.clouds)))
    usual = undisturbed()["seconds"]
    burst.start(burst.settings.snapshots)
    striker = threading.Thread(target=lose_targets)
    striker.start()
    grown = burst.grow()
    striker.join()
    lab.control("set", "--mbit", FAST_MBIT)
    burst.first_epoch = grown["epoch"] or 0
    return f"{grown['outcome']} after {grown['seconds']:.1f} s, against {usual:.1f} s undisturbed ({grown['seconds'] / usual - 1:+.0%})"


def slow(burst: Burst) -> str:
    burst.begin()
    node = burst.draw.choice(burst.nodes())
    for _ in range(2):
        burst.load(node, 1)
    while node in burst.nodes() and time.monotonic() < burst.began + burst.settings.seconds:
        time.sleep(1)
    left = "kept" if node in burst.nodes() else f"left after {time.monotonic() - burst.began:.0f} s"
    start = min(60, burst.settings.seconds * 2 / 3)
    return f"{burst.share(start):.1%} from {start:.0f} s on; the node was {left}"


def vary(burst: Burst) -> str:
    burst.begin()
    for node in burst.nodes():
        burst.load(node, 0.5)
    return f"{burst.share():.1%} beside the load"


def mixed(burst: Burst) -> str:
    """It strikes about every 30 s, without asking whether the job has recovered."""

    def fate(node: str, kind: str, outage: float) -> None:
        burst.lab.control("pause" if kind == "paused" else "kill", node)
        time.sleep(outage)
        burst.lab.control("resume" if kind == "paused" else "start", node, *["--wipe"] * (kind == "replaced"))

    burst.begin()
    tally: Counter[str] = Counter()
    while (moment := time.monotonic() + burst.draw.uniform(0, 60)) < burst.began + burst.settings.seconds:
        sleep_until(moment)
        kind, nodes = burst.draw.choice(["rebooted", "replaced", "paused", "warned"]), burst.nodes()
        for node in burst.draw.sample(nodes, min(len(nodes), 2 if burst.draw.random() < 0.15 else 1)):
            tally[kind] += 1
            if kind == "warned":
                burst.lose(node, NOTICE_SECONDS)
            else:
                burst.doom(node, partial(fate, node, kind, burst.draw.uniform(0, 20)))
    return f"{burst.share():.1%} with nodes {dict(tally)}; {burst.account()}"


class Row(NamedTuple):
    measure: Callable[[Burst], str]
    # The fewest that each cloud needs.
    idle_nodes: int = 0


def find_row(name: str) -> Row | None:
    kind, _, period = name.partition("-")
    if kind in ("loss", "notice") and period.isdecimal() and int(period) > 0:
        notice = NOTICE_SECONDS * (kind == "notice")
        # A node that has had its notice is of no use until it has been replaced.
        idle = math.ceil((notice + BOOT_SECONDS) / int(period)) if notice else 0
        return Row(partial(steady_losses, int(period), notice), idle)
    rows = {row.__name__: Row(row) for row in (calm, snapshot, recovery, third, slow, vary, mixed)}
    return (rows | {"move": Row(move, 3)}).get(name)
