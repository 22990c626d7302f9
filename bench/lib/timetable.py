"""The faults of a burst, by the time of day. Every host works out the same list, and does to itself what is its share."""

import itertools
import json
import random
import subprocess
import time
from typing import NamedTuple

from lib.causeway_lab import BOOT_SECONDS, CAUSEWAY
from lib.daemons import CABLE, Daemon, cut_cable, set_table
from lib.host_list import DOMAINS, Host

# The shortest notice that a large cloud gives.
NOTICE_SECONDS = 30
WAVE_SHARE = 5
CLOUDS = DOMAINS[1:]


class Timetable(NamedTuple):
    """When each kind of fault comes, and when the burst ends, in minutes."""

    faults: dict[str, list[float]]
    end: float


# The proof's first ten notices meet no other fault.
TIMETABLES = {
    "proof": Timetable({"notice": [at + 0.5 for at in range(1, 15)], "relay": [11.7], "wave": [12], "loss": [13, 14, 15]}, 15.6),
    "short": Timetable({"notice": [0.5], "loss": [1]}, 1.5),
}


class Fault(NamedTuple):
    """A line of a host's `.faults`. A warned node is `gone` once it is free, or its notice has run out."""

    kind: str
    host: str
    began: float
    gone: float
    was_free: bool


def victims(hosts: list[Host], table: Timetable, idle: list[str]) -> list[tuple[float, str, Host]]:
    """The clouds take turns. A node is hit twice only if its cloud has too few."""
    draw = random.Random(0)
    busy = [[host for host in hosts if (host.domain, host.role) == (cloud, "agent") and host.name not in idle] for cloud in CLOUDS]
    clouds = [nodes for nodes in busy if nodes]
    turns = itertools.cycle([(len(nodes), itertools.cycle(draw.sample(nodes, len(nodes)))) for nodes in clouds])
    found = []
    for minute, kind in sorted((minute, kind) for kind, minutes in table.faults.items() for minute in minutes):
        if kind == "relay":
            found.append((minute, kind, next(host for host in hosts if (host.domain, host.role) == (CLOUDS[0], "relay"))))
            continue
        size, nodes = next(turns)
        found += [(minute, kind, next(nodes)) for _ in range(max(1, size // WAVE_SHARE) if kind == "wave" else 1)]
    return found


def suffer(kind: str, hosts: list[Host], daemon: Daemon, life: int) -> None:
    """A relay stays dead. A node comes back as a new and empty one."""
    began, was_free = time.time(), False
    if kind in ("notice", "wave"):
        was_free = subprocess.run([CAUSEWAY, "drain", "--self", "--deadline", str(NOTICE_SECONDS)], check=False).returncode == 0
    cut_cable([host for host in hosts if host.address != daemon.host.address])
    with open(daemon.logs / f"{daemon.host.name}.faults", "a", encoding="ascii") as file:
        print(json.dumps(Fault(kind, daemon.host.name, began, time.time(), was_free)), file=file)
    daemon.wipe()
    if kind != "relay":
        time.sleep(BOOT_SECONDS)
        set_table(CABLE)
        daemon.start(life)


def play(hosts: list[Host], daemon: Daemon | None, table: Timetable, idle: list[str], zero: float, minute_seconds: float) -> None:
    """Returns when the burst is to end."""

    def await_minute(minute: float) -> None:
        time.sleep(max(0.0, zero + minute * minute_seconds - time.time()))

    for life, (minute, kind, host) in enumerate(victims(hosts, table, idle), 1):
        if daemon and host == daemon.host:
            await_minute(minute)
            suffer(kind, hosts, daemon, life)
    await_minute(table.end)
