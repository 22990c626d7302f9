"""Holds a lab's daemons to chosen cores."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from lib.causeway_lab import Lab

FAVOURED = -12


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


def favour_relays(lab: Lab) -> None:
    """Raises the priority of the relays and of the links' delay line, where that is allowed. Else their
    threads wait behind hundreds of others, and the lab measures the scheduler."""
    # An agent shares its session with its host's first process, and must weigh no more than on a real node.
    nodes = {os.getsid(int(agent.name)) for agent in daemons(lab, "agent")}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if str(lab.directory) in (process / "cmdline").read_text(errors="replace") and os.getsid(int(process.name)) not in nodes:
                for thread in (process / "task").iterdir():
                    os.setpriority(os.PRIO_PROCESS, int(thread.name), FAVOURED)
                # Linux may share processors among sessions first, and each rank has its own.
                (process / "autogroup").write_text(str(FAVOURED))
