"""What the machine has, and how much of it is in use."""

import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from tasks import ROOT

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
IDLE_PERIOD_SECONDS = 0.25


@dataclass(frozen=True)
class Process:
    name: str
    parent: int
    # Its own, and that of the children that it has reaped.
    processor_seconds: float


def cores() -> int:
    return int(subprocess.check_output([ROOT / "scripts/cores"]))


def processors() -> list[int]:
    """Those that this process may run on. Under a quota there are more of them than `cores` gives."""
    return sorted(os.sched_getaffinity(0))


def processes() -> dict[int, Process]:
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
                name, _, rest = file.read(1024).partition(b" (")[2].rpartition(b") ")
        except OSError:
            continue
        if fields := rest.split():
            ticks = sum(map(int, fields[11:15]))
            found[int(pid)] = Process(name.decode(errors="replace"), int(fields[1]), ticks / TICKS_PER_SECOND)
    return found


class Machine:
    def __init__(self) -> None:
        self._pid_max = int(Path("/proc/sys/kernel/pid_max").read_text())
        self._processors = {f"cpu{number}" for number in processors()}
        self._idle_cores = float(len(self._processors))
        self._read_at, self._idle_ticks = time.monotonic(), self._read_idle_ticks()

    def idle_cores(self) -> float:
        """Time that the host steals, or that waits for the disk, is not idle. Time beyond a quota is."""
        now = time.monotonic()
        if now - self._read_at >= IDLE_PERIOD_SECONDS:
            ticks = self._read_idle_ticks()
            self._idle_cores = (ticks - self._idle_ticks) / TICKS_PER_SECOND / (now - self._read_at)
            self._read_at, self._idle_ticks = now, ticks
        return self._idle_cores

    def share_of_pids_in_use(self) -> float:
        threads = Path("/proc/loadavg").read_text().split()[3].partition("/")[2]
        return int(threads) / self._pid_max

    def _read_idle_ticks(self) -> int:
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        return sum(int(line[4]) for line in lines if line[0] in self._processors)
