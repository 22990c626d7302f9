"""A job's folder, read into memory. Nothing here is judged."""

import json
import random
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

SEND_TIMEOUT_SECONDS = 0.7
# For so long after a lethal fault, no client that ends on its node counts as intact.
AFTERMATH_SECONDS = 5


def standing_lines(output: str) -> list[str]:
    """The labelled lines that no marker after a rollback withdraws, each rank's in their order."""
    lines: dict[str, list[str]] = defaultdict(list)
    for line in output.splitlines():
        if marker := re.fullmatch(r"causeway: rank (\d+) differs .* its last (\d+) lines of standard output .*", line):
            del lines[f"[{marker[1]}]"][-int(marker[2]) :]
        else:
            lines[line.partition(" ")[0]].append(line)
    return [line for own in lines.values() for line in own]


@cache
def archives() -> list[bytes]:
    """What every job finds in its folder."""
    return [random.Random(number).randbytes((3 << 20) + 40_004 * number) for number in range(6)]


class Entry(NamedTuple):
    client: int
    number: int
    time: float
    node: str
    kind: str
    words: list[str]

    @property
    def values(self) -> list[int]:
        return [int(word) for word in self.words]

    @property
    def domain(self) -> str:
        return self.node.split("-")[0]

    def __str__(self) -> str:
        return f"client {self.client} on {self.node} at {self.time:.3f}: {self.kind} {' '.join(self.words)[:200]}"


def all_epochs(account: dict[str, Any]) -> list[dict[str, Any]]:
    """A resumed job lists only the last of its earlier epochs, and without their times."""
    lists = [life["epochs"] for life in account["lives"]] + [account["epochs"] or []]
    first_told = {epoch["epoch"]: epoch for epochs in reversed(lists) for epoch in epochs}
    return [first_told[number] for number in sorted(first_told)]


@dataclass
class Record:
    account: dict[str, Any]
    entries: list[Entry]
    stdin: str
    stdout: list[str]
    # The lines by which `run` withdrew output.
    markers: list[str]
    stderr: list[str]
    files: dict[str, str]
    # Each stretch that was taken out of a client's log, after the time at which that was noticed.
    abandoned: list[tuple[float, list[Entry]]]

    @staticmethod
    def read(folder: Path) -> "Record":
        def text(path: Path) -> str:
            return path.read_text(errors="replace")

        def entries(path: Path) -> Iterator[Entry]:
            # A kill can interrupt the last write.
            for line in text(path).split("\n")[:-1]:
                number, time, node, kind, *words = line.split(" ")
                yield Entry(int(path.name.split(".")[0]), int(number), float(time), node, kind, words)

        files = [*(folder / "files").glob("own-*"), *(folder / "files").glob("common")]
        account = json.loads(text(folder / "account.json"))
        if account.setdefault("lives", []):
            account["epochs"] = all_epochs(account)
        return Record(
            account=account,
            entries=[entry for path in (folder / "logs").glob("*.log") for entry in entries(path)],
            stdin=text(folder / "stdin"),
            stdout=standing_lines(text(folder / "stdout")),
            markers=re.findall(r"^causeway: .*", text(folder / "stdout"), re.MULTILINE),
            stderr=text(folder / "stderr").splitlines(),
            files={path.name: text(path) for path in files},
            abandoned=[
                (float(path.name.partition(".")[2]), [*entries(path)]) for path in (folder / "abandoned").iterdir()
            ],
        )


def stays(log: list[Entry]) -> list[tuple[str, float, float]]:
    """Each domain that a client was in, from its last record before that to its first one after."""
    moves = [(before, after) for before, after in pairwise(log) if before.domain != after.domain]
    domains = [log[0].domain] + [after.domain for _, after in moves]
    earliest, latest = [before.time for before, _ in moves], [after.time for _, after in moves]
    return list(zip(domains, [-inf, *earliest], [*latest, inf], strict=True))


class Facts:
    """A record, with the look-ups that several rules need."""

    def __init__(self, record: Record) -> None:
        self.record, self.account = record, record.account
        self.plan, self.faults, self.resizes = (record.account[key] for key in ("plan", "faults", "resizes"))
        self.of: dict[str, list[Entry]] = defaultdict(list)
        self.logs: dict[int, list[Entry]] = defaultdict(list)
        for entry in record.entries:
            self.of[entry.kind].append(entry)
            self.logs[entry.client].append(entry)

        # If the first world finishes before a spawned one, it leaves in an epoch that concerns no rule.
        self.epochs = [
            epoch
            for epoch in record.account["epochs"] or []
            if any(seat["world"] == 0 for seat in epoch["ranks"]) or "spawn" not in self.plan["features"]
        ]
        # For each epoch, the seats of the world that `run` started.
        self.seats = [[seat for seat in epoch["ranks"] if seat["world"] == 0] for epoch in self.epochs]
        # The clients of each step, in rank order.
        self.worlds = {entry.values[0]: entry.values[3:] for entry in self.of["world"]}
        # The clients of each collective call. The first of them writes it down before it takes part.
        self.calls = {
            call: self.worlds[step][first : first + size]
            for call, step, first, size in (entry.values for entry in self.of["call"])
            if step in self.worlds
        }
        self.stays = {client: stays(log) for client, log in self.logs.items()}
        self.cuts = [fault for fault in self.faults if "certain_until" in fault]
        self.members: dict[int, str] = {}
        for entry in self.of["barrier"]:
            epoch, rank = map(int, entry.words[:2])
            if epoch < len(self.seats) and rank < len(self.seats[epoch]):
                self.members.setdefault(entry.client, self.seats[epoch][rank]["member"])

        # The epoch that each member that is gone is first missing from.
        self.departures: dict[str, int] = {}
        for number in range(1, len(self.seats)):
            present = {seat["member"] for seat in self.seats[number]}
            self.departures |= {
                seat["member"]: number for seat in self.seats[number - 1] if seat["member"] not in present
            }
        self.leavers = {client for client, member in self.members.items() if self.departure(member) == "leave"}
        self.finalised = {entry.client for entry in self.of["finalised"]}
        exited = {entry.client for entry in self.of["exit"]}
        # A leaver or finisher on a node that was then killed may have had messages and writes still to hand over.
        self.intact = {
            client
            for client in exited & (self.leavers | self.finalised)
            if not self.lethal_faults(self.logs[client][-1].node, self.logs[client][-1].time)
        }
        self.has_deaths = any(epoch["change"] == "failure" for epoch in self.epochs) or not self.intact >= set(
            self.members
        )

    def departure(self, member: str) -> str | None:
        return self.epochs[self.departures[member]]["change"] if member in self.departures else None

    def domains(self, client: int, began: float, ended: float) -> set[str]:
        """Where a client may have been between these times."""
        return {domain for domain, earliest, latest in self.stays[client] if earliest < ended and began < latest}

    def cut_between(self, one: int, other: int, began: float, ended: float) -> dict[str, Any] | None:
        """A cut that certainly parted two clients from the first time to the second, or else to its own end."""
        for cut in self.cuts:
            if cut["certain_from"] < began < cut["certain_until"]:
                places = [self.domains(client, began, min(ended, cut["certain_until"])) for client in (one, other)]
                if {cut["domain"]} in places and any(cut["domain"] not in found for found in places):
                    return dict(cut)
        return None

    def lethal_faults(self, node: str, time: float) -> list[dict[str, Any]]:
        """Those on this node that fell between this time and the end of the resize that was then running."""
        ends = [
            resize["ended"] if resize["status"] == 0 else float("inf")
            for resize in self.resizes
            if resize["began"] < time
        ]
        until = ends[-1] if ends and ends[-1] > time else float("inf")
        return [
            fault
            for fault in self.faults
            if fault["lethal"]
            and node in fault["hosts"]
            and fault["began"] < until
            and time < fault.get("ended", time) + AFTERMATH_SECONDS
        ]
