"""Holds a lab's daemons to chosen cores."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from causeway_lab import Lab


def daemons(lab: Lab, role: str) -> Iterator[Path]:
    """The folders in /proc of the lab's daemons of a role, such as "relay"."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if role in words and any(word.startswith(f"{lab.directory}/") for word in words):
                yield process


def pin_daemons(lab: Lab, role: str, cores_of: Callable[[int], Sequence[int]]) -> None:
    """Gives the nth daemon of a role the cores `cores_of(n)`."""
    for at, process in enumerate(daemons(lab, role)):
        with contextlib.suppress(OSError):
            for thread in (process / "task").iterdir():
                os.sched_setaffinity(int(thread.name), cores_of(at))


def yield_to_relays(lab: Lab) -> None:
    """Lowers the priority of the agents, and so of their ranks. Else a relay's threads and the links' delay
    line wait behind hundreds of others, and the lab measures the scheduler."""
    for process in daemons(lab, "agent"):
        with contextlib.suppress(OSError):
            for thread in (process / "task").iterdir():
                os.setpriority(os.PRIO_PROCESS, int(thread.name), os.getpriority(os.PRIO_PROCESS, 0) + 10)
