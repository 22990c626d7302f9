"""What the benchmarks share: a lab, commands on it, and jobs whose progress is timed as it arrives."""

import bisect
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]

ROOT = Path(__file__).resolve().parents[2]
CAUSEWAY = str(Path(os.environ.get("CAUSEWAY", ROOT / "target/release/causeway")).resolve())
REFERENCE_LINK = ["--rtt-ms", "60", "--loss-percent", "0.1"]
PATIENCE_SECONDS = 600
BOOT_SECONDS = 10

# Steps are timed as their lines come through a pipe.
os.environ["CAUSEWAY_OUTPUT"] = "live"

Word = str | int | float | Path
Words = Sequence[Word]


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


class Job:
    """A running program that prints `step N ...` lines."""

    def __init__(self, command: Words, directory: Path) -> None:
        self.began = time.monotonic()
        self.lines: list[tuple[float, str]] = []
        self.steps: list[tuple[float, int]] = []
        self._process = subprocess.Popen(
            list(map(str, command)), cwd=directory, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True
        )
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            self.lines.append((time.monotonic(), line.rstrip()))
            # A step that a rollback repeats is not a new one.
            if line.startswith("step ") and (not self.steps or int(line.split()[1]) > self.steps[-1][1]):
                self.steps.append((time.monotonic(), int(line.split()[1])))

    def next_line(self, text: str, seen: int | None = None) -> tuple[float, str]:
        """Waits for a line with `text` that follows the first `seen` lines, or else all so far."""
        at = len(self.lines) if seen is None else seen
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            running = self._reader.is_alive()
            for found in self.lines[at:]:
                at += 1
                if text in found[1]:
                    return found
            if not running:
                break
            time.sleep(0.01)
        sys.exit(f"the job never printed {text!r}; it ended with {self.lines[-3:]}")

    def is_running(self) -> bool:
        return self._process.poll() is None

    def first_step(self) -> float:
        return self.next_line("step ", seen=0)[0]

    def pace(self, seconds: float) -> float:
        """Steps a second over the next `seconds`."""
        start = self.next_line("step ")[0]
        sleep_until(start + seconds)
        return steps_per_second(self.steps, start, self.next_line("step ")[0] + 1e-3)

    def ends_within(self, seconds: float) -> bool:
        """Stops the job if it does not."""
        try:
            self._process.wait(seconds)
        except subprocess.TimeoutExpired:
            self._process.terminate()
            self._process.wait()
            return False
        return True

    def finish(self) -> str:
        """Waits for success, and gives the line in which the program says that its checks passed."""
        if self._process.wait(PATIENCE_SECONDS) != 0:
            sys.exit(f"the job failed with status {self._process.returncode}: {self.lines[-3:]}")
        return self.next_line(": ok ", seen=0)[1]


def step_at(steps: Sequence[tuple[float, int]], moment: float) -> int:
    at = bisect.bisect_right(steps, moment, key=lambda step: step[0])
    return steps[at - 1][1] if at else 0


def steps_per_second(steps: Sequence[tuple[float, int]], start: float, end: float) -> float:
    inside = [step for step in steps if start <= step[0] <= end]
    return (inside[-1][1] - inside[0][1]) / (inside[-1][0] - inside[0][0]) if len(inside) > 1 else 0.0


def longest_gap(steps: Sequence[tuple[float, int]], start: float, end: float) -> float:
    """The longest time between two steps, among those that overlap the period."""
    return max((b[0] - a[0] for a, b in zip(steps, steps[1:]) if b[0] >= start and a[0] <= end), default=0.0)


class Site:
    """A place to run `causeway` commands, in a folder that holds the built examples."""

    def __init__(self, work: Path, prefix: Words = ()) -> None:
        self.work = work
        self.prefix = list(prefix)

    def run(self, *words: Word) -> Job:
        return Job([*self.prefix, CAUSEWAY, "run", *words], self.work)

    def ask(self, *words: Word, allowed: Sequence[int] = (0,)) -> Any:
        """Runs a command to its end, and gives its JSON."""
        command = list(map(str, [*self.prefix, CAUSEWAY, "--json", *words]))
        done = subprocess.run(command, cwd=self.work, stdout=subprocess.PIPE, text=True, check=False)
        if done.returncode not in allowed:
            sys.exit(f"causeway {' '.join(map(str, words))} exited {done.returncode}: {done.stdout}")
        return json.loads(done.stdout)


class Lab(Site):
    def __init__(self, scratch: Path) -> None:
        self.directory = scratch / "lab"
        super().__init__(scratch / "work", [CAUSEWAY, "lab", "exec", self.directory, "home-login", "--"])

    def control(self, action: str, *words: Word) -> None:
        subprocess.run(list(map(str, [CAUSEWAY, "lab", action, self.directory, *words])), check=True, stdout=sys.stderr)

    def replace(self, node: str) -> None:
        """Silences a node, and boots an empty one. A paused node resets no connection, like one that has lost its power."""
        self.control("pause", node)
        time.sleep(BOOT_SECONDS)
        self.control("kill", node)
        self.control("start", node, "--wipe")


def build_examples(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["make", "--silent", "-j4", "-C", str(ROOT / "examples"), f"OUT={directory}"], check=True)
    source = ROOT / "bench/programs/communicators.c"
    subprocess.run(["mpicc", "-O2", "-Wall", str(source), "-o", str(directory / source.stem)], check=True)


@contextmanager
def lab_up(nodes: Sequence[int], options: Words, private_files: bool = False) -> Iterator[Lab]:
    """A lab of home, east and west. If the benchmark fails, its logs are kept."""
    if not Path(CAUSEWAY).exists():
        sys.exit(f"{CAUSEWAY} is missing: run `cargo build --release`, or set CAUSEWAY")
    scratch = Path(tempfile.mkdtemp(prefix="causeway-bench-"))
    lab = Lab(scratch)
    build_examples(lab.work)
    domains = [word for name, count in zip(["home", "east", "west"], nodes) for word in ("--domain", f"{name}:{count}")]
    private = ["--private-files", str(lab.work)] if private_files else []
    lab.control("up", *domains, *options, *private, "--owner", os.getpid())
    try:
        yield lab
    except BaseException:
        lab.control("down", "--keep-files")
        print(f"logs are in {scratch}", file=sys.stderr)
        raise
    lab.control("down")
    shutil.rmtree(scratch)
