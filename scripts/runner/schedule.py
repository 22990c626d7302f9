"""Starts tasks, longest first, as fast as the machine has room for them.

See journal/the-gate.md and journal/filing-and-packing-the-tests.md.
"""

import contextlib
import signal
import time
import zlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from types import FrameType

import machine
from costs import Costs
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
# What a task that runs alone needs to itself. The demo changes its course below twelve.
CORES_ALONE_MIN = 16


class Scheduler:
    """With `jobs`, just so many tasks run at once, whatever they cost.

    A dense schedule needs all of the machine's cores. Tests then leave builds only the cores that they do not use,
    cores that are set aside may lie in the unclaimed share, and tasks that run alone get half of a large machine each.
    """

    def __init__(self, outputs: Path, costs: Costs, cores: int, jobs: int | None = None, is_dense: bool = False) -> None:
        self._pool, self._machine = Pool(outputs), machine.Machine()
        self._costs, self._cores, self._jobs = costs, cores, jobs
        self._is_dense = is_dense
        processors = machine.processors()
        middle = len(processors) // 2
        self._halves = [processors[:middle], processors[middle:]] if is_dense and middle >= CORES_ALONE_MIN else []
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
            while task := next(filter(self._has_room_for, self._heads()), None):
                self._waiting.remove(task)
                self._pool.start(task, self._free_half() if task.runs_alone else ())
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

    def _is_background(self, task: Task) -> bool:
        """Such tasks have a queue and claims of their own. Their low priority makes them give way to tests."""
        return self._is_dense and task.kind == Kind.BUILD

    def _heads(self) -> Iterator[Task]:
        """Gives each queue's first task whose needs are met. None overtakes it, or a large one would never start."""
        ready = (task for task in self._waiting if all(need in self._outcomes for need in task.needs))
        if first := next(ready, None):
            yield first
            if self._is_background(first) and (test := next((it for it in ready if not self._is_background(it)), None)):
                yield test

    def _free_half(self) -> Sequence[int]:
        taken = [it.processors for it in self._pool.running.values()]
        return next((half for half in self._halves if half not in taken), ())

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
        if task.runs_alone:
            return all(it.processors for it in running) and bool(self._free_half())
        if any(it.task.runs_alone for it in running):
            return False
        if self._jobs:
            return len(running) < self._jobs
        peers = [it for it in running if self._is_background(it.task) == self._is_background(task)]
        if not peers:
            return True
        if not self._claims_fit(task, peers) or len(peers) >= self._cores * TASKS_PER_CORE_MAX:
            return False
        if len(peers) < self._cores // CORES_PER_TASK_MAX:
            return True
        yielding = sum(it.cores_in_use for it in running if self._is_background(it.task))
        return (
            self._machine.idle_cores() + yielding >= self._cores * SHARE_IDLE_MIN
            and self._machine.share_of_pids_in_use() < SHARE_OF_PIDS_MAX
        )

    def _claims_fit(self, task: Task, peers: list[Running]) -> bool:
        claims = [self._claim(task, 0, True), *(self._claim(it.task, it.cores_in_use, is_starting(it)) for it in peers)]
        usual, peak = map(sum, zip(*claims))
        claimed_max = self._cores * SHARE_CLAIMED_MAX
        return bool(usual <= claimed_max and peak <= (self._cores if self._is_dense else claimed_max))

    def _claim(self, task: Task, cores_in_use: float, is_starting: bool) -> tuple[float, float]:
        """Gives the cores that a task usually uses, and those with what is set aside for it or for its start."""
        usual = max(task.cores_min if task.kind == Kind.BUILD else self._costs.of(task).cores, cores_in_use)
        return usual, max(usual, task.cores_min, STARTING_CORES if is_starting and task.kind == Kind.LAB else 0)


def is_starting(running: Running) -> bool:
    return time.monotonic() - running.began < STARTING_SECONDS
