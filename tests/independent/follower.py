"""Follows the clients' logs as `tail -f` would, and keeps the records that a rollback takes out of them.

The logs lie in one of the job's directories, so in the end they hold only the timeline that survived."""

import io
import os
import threading
import time
from pathlib import Path
from typing import BinaryIO

# A rollback kills the ranks, and takes their files back some round trips later. A record that falls in one period is missed.
PERIOD_SECONDS = 0.02


def open_or_empty(log: Path) -> BinaryIO:
    """A rollback removes the log of a child that was spawned since the snapshot."""
    try:
        return open(log, "rb")
    except FileNotFoundError:
        return io.BytesIO()


class Follower:
    def __init__(self, logs: Path, abandoned: Path) -> None:
        self.logs, self.abandoned = logs, abandoned
        self.seen: dict[Path, bytearray] = {}
        self.end = threading.Event()
        self.thread = threading.Thread(target=self._follow, daemon=True)
        abandoned.mkdir()
        self.thread.start()

    def stop(self) -> None:
        self.end.set()
        self.thread.join()

    def count(self, word: bytes) -> int:
        return sum(log.count(word) for log in list(self.seen.values()))

    def _follow(self) -> None:
        while not self.end.wait(PERIOD_SECONDS):
            for log in {*self.logs.glob("*.log"), *self.seen}:
                self._catch_up(log, self.seen.setdefault(log, bytearray()))

    def _catch_up(self, log: Path, seen: bytearray) -> None:
        """Each record has its time, so one that is written again differs."""
        last = seen.rfind(b"\n", 0, len(seen) - 1) + 1
        with open_or_empty(log) as file:
            file.seek(last)
            if not (text := file.read()).startswith(seen[last:]):
                file.seek(0)
                text = file.read()
                last = seen.rfind(b"\n", 0, len(os.path.commonprefix([bytes(seen), text]))) + 1
                (self.abandoned / f"{log.stem}.{time.time():.6f}").write_bytes(seen[last:])
                text = text[last:]
        seen[last:] = text[: text.rfind(b"\n") + 1]
