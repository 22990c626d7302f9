"""Tells of a run as it goes, on standard output and in a file."""

import subprocess
import time
from collections import Counter
from pathlib import Path

from tasks import ROOT, Kind, Outcome, Result

LINES_OF_A_FAILURE = 60
# A reader of a long log may see only its end, which repeats the last lines of so many failures.
LINES_REPEATED, FAILURES_REPEATED = 15, 10


def counts(results: list[Result]) -> str:
    outcomes = Counter(result.outcome for result in results)
    return f"{outcomes[Outcome.PASSED]} passed, {outcomes[Outcome.FAILED]} failed"


def commit() -> str:
    def git(*arguments: str) -> str:
        return subprocess.run(["git", *arguments], cwd=ROOT, capture_output=True, text=True).stdout.strip()

    return (git("rev-parse", "HEAD") or "unknown") + (", with changes" if git("status", "--porcelain") else "")


class Report:
    def __init__(self, path: Path, cores: int) -> None:
        self.results: list[Result] = []
        self.planned = 0
        self._path = path
        self._began = time.monotonic()
        self._heading = f"commit {commit()}, on {cores} cores, begun {time.strftime('%F %T %Z')}"
        print(f"{self._heading}\nThe counts and failures so far are in {path}", flush=True)
        self.write("running", [])

    @property
    def failures(self) -> list[Result]:
        return [result for result in self.results if result.outcome == Outcome.FAILED]

    def add(self, result: Result) -> None:
        self.results.append(result)
        # A crate's quick test that passes is only counted.
        if result.status != 0 or result.task.kind != Kind.PLAIN or result.cost.wall_seconds >= 5:
            minutes, seconds = divmod(int(time.monotonic() - self._began), 60)
            print(f"{minutes:2}:{seconds:02} {result.outcome:7} {result.cost.wall_seconds:4.0f} s  {result.task.name}")
        if result.outcome == Outcome.FAILED and result.status is not None:
            print(*result.last_lines(LINES_OF_A_FAILURE), sep="\n")
        self.write("running", [])

    def finish(self, state: str, slower: list[str]) -> None:
        for failure in self.failures[:FAILURES_REPEATED]:
            print(f"\n{failure.task.name} ended with:", *failure.last_lines(LINES_REPEATED), sep="\n")
        print(f"\n{self.write(state, slower)}", end="")

    def write(self, state: str, slower: list[str]) -> str:
        opened = [result for result in self.results if result.task.is_open]
        processor_seconds = sum(result.cost.processor_seconds for result in self.results)
        lines = [
            self._heading,
            f"{state} after {time.monotonic() - self._began:.0f} s, and {processor_seconds:.0f} s of processor time",
            f"{len(self.results)} of {self.planned} have ended, among them {len(opened)} scripts of open bugs",
            *(f"{it.outcome}: {it.task.name}" for it in opened if it.outcome == Outcome.OPEN_BUT_RIGHT),
            *slower,
            counts(self.results),
            *(f"FAILED: {it.task.name}\t{it.output}" for it in self.failures),
        ]
        text = "\n".join(lines) + "\n"
        self._path.write_text(text)
        return text
