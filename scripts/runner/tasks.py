"""What the scheduler runs, and what it gives back."""

import enum
import os
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")


class Kind(enum.Enum):
    # Has no deadline, and costs whatever its caches lack. Linters count as builds.
    BUILD = enum.auto()
    # Starts no lab.
    PLAIN = enum.auto()
    # Runs daemons against real time-outs.
    LAB = enum.auto()


@dataclass(frozen=True)
class Task:
    name: str
    kind: Kind
    command: Sequence[str | Path]
    limit_seconds: int
    folder: Path = ROOT
    environment: Mapping[str, str] = field(default_factory=dict)
    # The tasks that must have passed first.
    needs: Sequence[str] = ()
    # Cores that are set aside for it, however few it has used before.
    cores_min: float = 0
    runs_alone: bool = False
    # Runs as root, in a PID namespace of its own: see journal/process-numbers-of-scripts.md.
    is_isolated: bool = False
    # Shows an open bug, and so is expected to fail.
    is_open: bool = False
    # Belongs to no suite, and runs only under its full name.
    is_ignored: bool = False


@dataclass(frozen=True)
class Cost:
    wall_seconds: float
    processor_seconds: float

    @property
    def cores(self) -> float:
        return self.processor_seconds / max(self.wall_seconds, 0.1)


class Outcome(enum.StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    OPEN = "open"
    OPEN_BUT_RIGHT = "open, but right"


@dataclass(frozen=True)
class Result:
    task: Task
    # None if it did not run, since a task that it needs has failed.
    status: int | None
    cost: Cost
    output: Path

    @property
    def outcome(self) -> Outcome:
        if self.task.is_open:
            return Outcome.OPEN_BUT_RIGHT if self.status == 0 else Outcome.OPEN
        return Outcome.PASSED if self.status == 0 else Outcome.FAILED

    def last_lines(self, count: int) -> list[str]:
        lines = self.output.read_text(errors="replace").splitlines()
        return [f"    {line[:300]}" for line in lines[max(0, len(lines) - count) :]]


def rows(path: Path) -> Iterator[list[str]]:
    """Gives the columns of each line that is not blank or a comment."""
    for line in path.read_text().splitlines():
        if line and not line.startswith("#"):
            yield line.split("\t")
