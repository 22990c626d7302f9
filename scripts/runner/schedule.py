"""Starts tasks, longest first, as fast as the machine has room for them. See journal/the-gate.md."""

import contextlib
import signal
import time
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import FrameType

from costs import Costs
from machine import Machine
from pool import Pool, Running, output_of
from tasks import Cost, Kind, Outcome, Result, Task

# Tests claim their mean use of cores, and their bursts must still meet real deadlines.
SHARE_CLAIMED_MAX = 0.7
SHARE_IDLE_MIN = 0.2
SHARE_OF_PIDS_MAX = 0.5
TASKS_PER_CORE_MAX = 1.25
# However busy others keep the machine, one task runs for so many cores.
CORES_PER_TASK_MAX = 3
# A lab is busiest as it starts, before any measurement shows that.
STARTING_SECONDS, STARTING_CORES = 2.0, 1.5


class Scheduler:
    """With `jobs`, just so many tasks run at once, whatever they cost."""

    def __init__(self, outputs: Path, costs: Costs, cores: int, jobs: int | None = None) -> None:
        self._pool, self._machine = Pool(outputs), Machine()
        self._costs, self._cores, self._jobs = costs, cores, jobs
        self._waiting: list[Task] = []
        self._outcomes: dict[str, Outcome] = {}
        self.is_interrupted = False
        # A signal with a handler also has its default action in the tasks, though this process began by ignoring it.
        for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM):
            is_ignored = signal.getsignal(number) == signal.SIG_IGN
            signal.signal(number, (lambda *_: None) if is_ignored else self._interrupt)

    def add(self, tasks: Iterable[Task]) -> None:
        self._waiting = sorted([*self._waiting, *tasks], key=self._rank)

    @contextlib.contextmanager
    def results(self) -> Iterator[Iterator[Result]]:
        """Gives each result as it comes. Tasks may be added meanwhile, and none outlives the context."""
        try:
            yield self._run()
        finally:
            self._pool.stop()

    def _run(self) -> Iterator[Result]:
        while (self._waiting or self._pool.running) and not self.is_interrupted:
            while (task := self._next()) and self._has_room_for(task):
                self._waiting.remove(task)
                self._pool.start(task)
            ended = self._pool.poll()
            for result in ended:
                self._outcomes[result.task.name] = result.outcome
                if result.outcome == Outcome.FAILED:
                    ended += self._give_up_those_that_need(result.task.name)
                yield result

    def _interrupt(self, _number: int, _frame: FrameType | None) -> None:
        self.is_interrupted = True

    def _rank(self, task: Task) -> tuple[bool, float, int]:
        """Builds come first, in their given order. The checksum mixes tests of one cost, as neighbours are alike."""
        if task.kind == Kind.BUILD:
            return False, float("-inf"), 0
        return task.runs_alone, -self._costs.of(task).wall_seconds, zlib.crc32(task.name.encode())

    def _next(self) -> Task | None:
        return next((task for task in self._waiting if all(need in self._outcomes for need in task.needs)), None)

    def _give_up_those_that_need(self, name: str) -> list[Result]:
        results = []
        for task in [task for task in self._waiting if name in task.needs]:
            self._waiting.remove(task)
            output = output_of(task, self._pool.folder)
            output.write_text(f"not run, since {name} failed\n")
            results.append(Result(task, None, Cost(0, 0), output))
        return results

    def _has_room_for(self, task: Task) -> bool:
        running = self._pool.running.values()
        if not running:
            return True
        if task.runs_alone or any(other.task.runs_alone for other in running):
            return False
        if self._jobs:
            return len(running) < self._jobs
        wanted = self._claim(task, is_starting=True)
        claimed = sum(max(self._claim(it.task, is_starting(it)), it.cores_in_use) for it in running)
        if claimed + wanted > self._cores * SHARE_CLAIMED_MAX or len(running) >= self._cores * TASKS_PER_CORE_MAX:
            return False
        if len(running) < self._cores // CORES_PER_TASK_MAX:
            return True
        return (
            self._machine.idle_cores() >= self._cores * SHARE_IDLE_MIN
            and self._machine.share_of_pids_in_use() < SHARE_OF_PIDS_MAX
        )

    def _claim(self, task: Task, is_starting: bool) -> float:
        if task.kind == Kind.BUILD:
            return task.cores_min
        cost = self._costs.of(task)
        mean = cost.processor_seconds / max(cost.wall_seconds, 0.1)
        return max(mean, task.cores_min, STARTING_CORES if is_starting and task.kind == Kind.LAB else 0)


def is_starting(running: Running) -> bool:
    return time.monotonic() - running.began < STARTING_SECONDS
