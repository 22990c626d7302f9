# What a thread or process of the program is doing, and how long it is waited for.
import os
import stat
import sys
from typing import Any

# System calls of x86-64. The transfers are `read`, `write` and their kin, which may be on a pipe or a socket too.
TRANSFERS = {0, 1, 17, 18, 19, 20, 40, 295, 296, 326, 327, 328}
# `open` to `lstat`, `access`, `msync`, `fsync` to `lchown`, `getdents64`, `openat` to `faccessat`, and newer kin.
FILE_CALLS = {*range(2, 7), 21, 26, *range(74, 95), 217, *range(257, 270), 280, 285, 316, 332}
OPEN, OPENAT = 2, 257

# How long an idle thread or process is waited for.
PATIENCE_SECONDS = 5
# The same for an executor that has tasks left.
OWING_SECONDS = 60
# The same for a pool that is busy and finishes no task. A program may mean to terminate it.
BUSY_POOL_SECONDS = 600
IDLE_TICKS_A_SECOND = 2


def folder_of(helper: Any) -> str:
    return f"/proc/{helper.pid}" if hasattr(helper, "terminate") else f"/proc/self/task/{helper.native_id}"


def ticks(helper: Any) -> int:
    """The processor time of a process, or of one thread."""
    try:
        with open(f"{folder_of(helper)}/stat", "rb") as figures:
            return sum(map(int, figures.read().rpartition(b")")[2].split()[11:15]))
    except (OSError, AttributeError):  # It has ended, or this Python does not tell.
        return 0


def opens_fifo(folder: str, call: "list[str]") -> bool:
    """That waits for the other end, which may never come."""
    if int(call[0]) not in (OPEN, OPENAT):
        return False
    base, address = (f"fd/{int(call[1], 16)}", call[2]) if int(call[0]) == OPENAT else ("cwd", call[1])
    if not os.path.lexists(f"{folder}/{base}"):  # It is `AT_FDCWD`.
        base = "cwd"
    try:
        with open(f"{folder}/mem", "rb") as memory:
            name = os.pread(memory.fileno(), 4096, int(address, 16)).partition(b"\0")[0]
        return stat.S_ISFIFO(os.stat(os.path.join(folder, base, os.fsdecode(name))).st_mode)
    except OSError:
        return False


def is_in_file_call(helper: Any) -> bool:
    try:
        with open(f"{folder_of(helper)}/syscall") as line:
            call = line.read().split()
        if int(call[0]) in TRANSFERS:
            return stat.S_ISREG(os.stat(f"{folder_of(helper)}/fd/{int(call[1], 16)}").st_mode)
        return int(call[0]) in FILE_CALLS and not opens_fifo(folder_of(helper), call)
    except (OSError, AttributeError, ValueError):  # It has ended, or it runs.
        return False


def frames_in(module: str, thread: Any) -> "list[Any]":
    """The thread's frames of that module, from the innermost on."""
    frame: Any = sys._current_frames().get(thread.ident)
    found = []
    while frame:
        if frame.f_globals.get("__name__") == module:
            found.append(frame)
        frame = frame.f_back
    return found
