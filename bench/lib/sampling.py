"""Records a machine's counters from /proc, as a line of names and then a line of running totals for each sample."""

import contextlib
import os
import time
from pathlib import Path

PERIOD_SECONDS = 0.5
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
# Processor seconds of the whole machine, and of the processes whose names begin so. "queued" is how long the busiest
# daemon's threads were ready and had no core. Then come the port and the busiest disk.
MACHINE = ["busy", "idle", "iowait", "steal"]
PROCESSES = {"ranks": ("coupled", "traffic", "elastic"), "daemons": ("causeway",)}
COLUMNS = ["time", *MACHINE, *PROCESSES, "queued", "sampler", "received", "sent", "packets", "written", "disk_busy", "resent"]


def machine_seconds() -> list[float]:
    with open("/proc/stat", encoding="ascii") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    return [ticks * TICK_SECONDS for ticks in (user + nice + system + irq + softirq, idle, iowait, steal)]


class Processes:
    """A process that has ended keeps what it had at its last sample."""

    def __init__(self) -> None:
        self.ticks: dict[str, int] = {}
        self.kernel_threads: set[str] = set()
        self.totals = dict.fromkeys(PROCESSES, 0)
        self.thread_delays: dict[str, int] = {}
        self.queued_nanoseconds = 0

    def count_queueing(self, pid: str) -> None:
        with contextlib.suppress(OSError, IndexError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{thread}/schedstat", "rb", buffering=0) as file:
                    delay = int(file.read(128).split()[1])
                self.queued_nanoseconds += delay - self.thread_delays.get(thread, delay)
                self.thread_delays[thread] = delay

    def seconds(self) -> list[float]:
        pids = set(filter(str.isdigit, os.listdir("/proc")))
        self.kernel_threads &= pids
        earlier, self.ticks = self.ticks, {}
        daemons = []
        for pid in pids - self.kernel_threads:
            try:
                with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
                    head, _, tail = file.read(1024).decode(errors="replace").rpartition(")")
            except OSError:
                continue
            fields = tail.split()
            if fields[1] == "2":
                self.kernel_threads.add(pid)
            self.ticks[pid] = int(fields[11]) + int(fields[12])
            for name in (kind for kind, names in PROCESSES.items() if head.partition("(")[2].startswith(names)):
                self.totals[name] += max(0, self.ticks[pid] - earlier.get(pid, 0))
                daemons += [pid] * (name == "daemons")
        if daemons:
            self.count_queueing(max(daemons, key=self.ticks.__getitem__))
        return [*(ticks * TICK_SECONDS for ticks in self.totals.values()), self.queued_nanoseconds / 1e9]


def rows(name: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path("/proc", name).read_text().splitlines()]


def port(interface: str | None) -> list[float]:
    ports = (row for row in rows("net/dev")[2:] if row[0] == interface or not interface and row[0] != "lo")
    return max(([int(row[1]), int(row[9]), int(row[2]) + int(row[10])] for row in ports), key=sum)


def disk() -> list[float]:
    return max([int(row[9]) * SECTOR_BYTES, int(row[12]) / 1000] for row in rows("diskstats"))


def resent_segments() -> int:
    names, values = (row for row in rows("net/snmp") if row[0] == "Tcp")
    return int(values[names.index("RetransSegs")])


def sample(result: Path, interface: str | None) -> None:
    processes = Processes()
    with open(result, "w", encoding="ascii", buffering=1) as file:
        print(*COLUMNS, file=file)
        while True:
            values = [time.time(), *machine_seconds(), *processes.seconds(), time.process_time()]
            print(*(round(value, 3) for value in [*values, *port(interface), *disk(), resent_segments()]), file=file)
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
