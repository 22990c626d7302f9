"""Starts MPI jobs: on a lab, or with stock mpiexec for comparison."""

import itertools
import os
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

DOMAINS = ["home", "east", "west"]


class Failed(Exception):
    """A test did not pass."""


@dataclass
class Job:
    """`parts` are the pieces of an MPMD command line: a number of ranks, and what they run."""

    parts: list[tuple[int, list[str]]]
    environment: dict[str, str] = field(default_factory=dict)
    sends: str = "confirmed"
    # Over all three domains, or else over the nodes at home.
    spread: bool = True

    def ranks(self) -> int:
        return sum(count for count, _ in self.parts)

    def words(self) -> list[str]:
        return [word for count, command in self.parts for word in [":", "-n", str(count), *command]][1:]


class Launcher:
    def __init__(self, seconds: int) -> None:
        self.seconds = seconds

    def run(self, job: Job, folder: Path) -> str:
        """Runs a job to a successful end, and gives its standard output."""
        raise NotImplementedError

    def start(self, command: list[str], job: Job, folder: Path) -> subprocess.Popen[bytes]:
        with (folder / "stdout").open("w") as stdout, (folder / "stderr").open("w") as stderr:
            return subprocess.Popen(
                [*command, *job.words()],
                cwd=folder,
                env=os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"} | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
            )

    def finish(self, process: subprocess.Popen[bytes], folder: Path) -> str:
        try:
            status = process.wait(self.seconds)
        except subprocess.TimeoutExpired:
            process.terminate()
            raise Failed(f"no end after {self.seconds} s") from None
        if status != 0:
            raise Failed(f"exit status {status}")
        return (folder / "stdout").read_text(errors="replace")


class Stock(Launcher):
    def run(self, job: Job, folder: Path) -> str:
        return self.finish(self.start(["mpiexec.mpich"], job, folder), folder)


class Lab(Launcher):
    def __init__(self, causeway: Path, directory: Path, seconds: int) -> None:
        super().__init__(seconds)
        self.lab = [str(causeway), "lab"]
        self.directory = str(directory)
        self.causeway = [*self.lab, "exec", self.directory, "home-login", "--", str(causeway)]
        self.serials = itertools.count()

    def up(self, rtt_ms: str) -> None:
        domains = [word for domain in DOMAINS for word in ["--domain", f"{domain}:2"]]
        # mpi4py's tests write a script to /tmp, and spawn it on other nodes.
        options = ["--shared-tmp", "--rtt-ms", rtt_ms, "--owner", str(os.getpid())]
        subprocess.run([*self.lab, "up", self.directory, *domains, *options], check=True)

    def down(self) -> None:
        subprocess.run([*self.lab, "down", self.directory, "--keep-files"], check=True)

    def command(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.causeway, *words], capture_output=True, text=True, check=False)

    def run(self, job: Job, folder: Path) -> str:
        name = f"test-{next(self.serials)}"
        shares = [(job.ranks() + 2 - at) // 3 for at in range(3)] if job.spread else [job.ranks()]
        on = ",".join(f"{domain}:{share}" for domain, share in zip(DOMAINS, shares) if share)
        options = ["--name", name, "--on", on, "--sends", job.sends]
        process = self.start([*self.causeway, "run", *options], job, folder)
        try:
            process.wait(self.seconds)
        except subprocess.TimeoutExpired:
            (folder / "status").write_text(self.command("status", name).stdout)
            self.command("cancel", name)
            raise Failed(f"no end after {self.seconds} s") from None
        return self.finish(process, folder)

    def run_with_moves(self, job: Job, folder: Path, cycles: int) -> str:
        """Starts a job at home, and moves two thirds of its ranks out and back `cycles` times."""
        name, ranks = f"test-{next(self.serials)}", job.ranks()
        process = self.start([*self.causeway, "run", "--name", name], job, folder)
        first, second = ranks // 3, 2 * ranks // 3
        out = [f"{first}-{second - 1}:east", f"{second}-{ranks - 1}:west"]
        try:
            while self.command("epochs", name).returncode != 0 and process.poll() is None:
                time.sleep(0.05)
            for number, moves in enumerate([out, [f"{first}-{ranks - 1}:home"]] * cycles, 1):
                move = self.command("move", name, *moves)
                if move.returncode != 0:
                    raise Failed(f"move {number}: {move.stderr.strip() or move.stdout.strip()}")
            return self.finish(process, folder)
        finally:
            self.command("cancel", name)
