"""Holds a lab's daemons to chosen cores."""

import contextlib
import os
from collections.abc import Callable, Sequence
from pathlib import Path

from causeway_lab import Lab


def pin_daemons(lab: Lab, role: str, cores_of: Callable[[int], Sequence[int]]) -> None:
    """Gives the nth daemon of a role, such as "relay", the cores `cores_of(n)`."""
    pinned = 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if role in words and any(word.startswith(f"{lab.directory}/") for word in words):
                for thread in (process / "task").iterdir():
                    os.sched_setaffinity(int(thread.name), cores_of(pinned))
                pinned += 1
