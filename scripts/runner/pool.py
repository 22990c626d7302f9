"""Runs tasks side by side, keeps their output, and measures their processor time."""

import contextlib
import ctypes
import os
import selectors
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import machine
from tasks import Cost, Result, Task

# The namespace's first process is a shell, which reaps orphans.
ISOLATED = ["unshare", "--pid", "--fork", "--mount-proc", "bash", "-c", '"$@"; exit', "-"]
PR_SET_CHILD_SUBREAPER = 36
# Each task's environment has its name under this key, which tells whose an orphan is.
MARK = "TEST_TASK"
SAMPLE_SECONDS = 1.0
POLL_SECONDS = 0.02
TIMED_OUT = 124


def output_of(task: Task, folder: Path) -> Path:
    path = folder / f"{task.name.replace('::', '/')}.log"
    path.parent.mkdir(parents=True, exist_ok=True)
    return path


class Running:
    def __init__(self, task: Task, output: Path, processors: Sequence[int]) -> None:
        self.task, self.output, self.processors = task, output, processors
        self.began = time.monotonic()
        self.cores_in_use = 0.0
        self.processor_seconds = 0.0
        self._seconds_in_sample = 0.0
        self._log = output.open("wb", buffering=0)

        variables = {**task.environment, MARK: task.name}
        command = ["timeout", "--kill-after=20", str(task.limit_seconds), *task.command]
        if processors:
            command = ["taskset", "--cpu-list", ",".join(map(str, processors)), *command]
        if task.is_isolated:
            command = [*ISOLATED, *command]
            if os.geteuid() != 0:
                command = ["sudo", "-n", "env", *(f"{key}={value}" for key, value in variables.items()), *command]
        # A job that inherits a file as its output behaves otherwise than one with a pipe.
        self.pipe, inlet = os.pipe()
        os.set_blocking(self.pipe, False)
        self.process = subprocess.Popen(
            command,
            cwd=task.folder,
            env={**os.environ, **variables},
            stdin=subprocess.DEVNULL,
            stdout=inlet,
            stderr=inlet,
            process_group=0,
        )
        os.close(inlet)

    def copy_output(self) -> bool:
        """Says whether the pipe is still open. One read takes all that it holds."""
        try:
            return bool(self._log.write(os.read(self.pipe, 1 << 20)))
        except BlockingIOError:
            return True

    def note_sample(self, seconds: float, interval: float) -> None:
        """The kernel drops the times of a killed host's processes, so only a sum's growth counts."""
        growth = max(0.0, seconds - self._seconds_in_sample)
        self._seconds_in_sample = seconds
        self.processor_seconds += growth
        self.cores_in_use = growth / interval

    def finish(self, status: int, reaped_seconds: float) -> Result:
        self.process.returncode = status
        self.copy_output()
        os.close(self.pipe)
        seconds = time.monotonic() - self.began
        if status == TIMED_OUT and seconds >= self.task.limit_seconds:
            self._log.write(f"stopped at its limit of {self.task.limit_seconds} s\n".encode())
        self._log.close()
        return Result(self.task, status, Cost(seconds, max(self.processor_seconds, reaped_seconds)), self.output)


class Pool:
    """Adopts its tasks' orphans, such as a lab's daemons, so that all of their processes descend from this one."""

    def __init__(self, folder: Path) -> None:
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.folder = folder
        self.running: dict[int, Running] = {}
        self._pipes = selectors.DefaultSelector()
        # Reading /proc can wait for a process that a test has paused, so another thread does it.
        self._sampler = ThreadPoolExecutor(1)
        self._sampled_at = time.monotonic()
        self._sample: Future[defaultdict[str, float]] | None = None

    def start(self, task: Task, processors: Sequence[int] = ()) -> None:
        """Holds the task to `processors`, if any are given."""
        running = Running(task, output_of(task, self.folder), processors)
        self.running[running.process.pid] = running
        self._pipes.register(running.pipe, selectors.EVENT_READ, running)

    def poll(self) -> list[Result]:
        """Waits a moment, and gives the tasks that have ended."""
        for key, _ in self._pipes.select(POLL_SECONDS):
            if not key.data.copy_output():
                self._pipes.unregister(key.fd)
        interval = time.monotonic() - self._sampled_at
        if self._sample is None and interval >= SAMPLE_SECONDS:
            self._sample = self._sampler.submit(processor_seconds_by_task)
        elif self._sample is not None and self._sample.done():
            seconds = self._sample.result()
            for running in self.running.values():
                running.note_sample(seconds[running.task.name], interval)
            self._sampled_at, self._sample = time.monotonic(), None
        return self._reap()

    def stop(self) -> None:
        """Ends each task as its time limit would, so that it takes its lab down."""
        if not self.running:
            return
        table = machine.processes()
        children = {process.parent: pid for pid, process in table.items()}
        for pid in self.running:
            while pid in children and table[pid].name != "timeout":
                pid = children[pid]
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGTERM)
        while self.running:
            self.poll()

    def _reap(self) -> list[Result]:
        results = []
        while self.running:
            pid, status, usage = os.wait4(-1, os.WNOHANG)
            if pid == 0:
                break
            if running := self.running.pop(pid, None):
                with contextlib.suppress(KeyError):
                    self._pipes.unregister(running.pipe)
                results.append(running.finish(os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime))
        return results


def processor_seconds_by_task() -> defaultdict[str, float]:
    """Sums the processor time of this process's descendants."""
    table = machine.processes()
    children: dict[int, list[int]] = {}
    for pid, process in table.items():
        children.setdefault(process.parent, []).append(pid)
    sums: defaultdict[str, float] = defaultdict(float)
    for child in children.get(os.getpid(), []):
        family = [child]
        for pid in family:
            family += children.get(pid, [])
        sums[task_of(child)] += sum(table[pid].processor_seconds for pid in family)
    return sums


def task_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        for variable in Path(f"/proc/{pid}/environ").read_text(errors="replace").split("\0"):
            if variable.startswith(f"{MARK}="):
                return variable.partition("=")[2]
    return ""
