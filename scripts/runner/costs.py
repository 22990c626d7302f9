"""The recorded cost of each test, by which tests are scheduled and a slowdown is noticed."""

import statistics
from collections.abc import Iterable, Mapping
from pathlib import Path

from tasks import ROOT, Cost, Kind, Outcome, Result, Task, rows

TABLE = ROOT / "tests/costs.tsv"
HEADING = "# Each test's seconds of wall time and of processor time. tests/README.md says how to renew this.\n"
# What a test with no row is taken to cost. A crate's test that is about as cheap gets none.
GUESSES = {Kind.PLAIN: Cost(1, 1), Kind.LAB: Cost(15, 10)}
# A test is much slower if it takes this many times as long, and these seconds more.
SLOWER_FACTOR, SLOWER_SECONDS = 2, 10


class Costs:
    def __init__(self, recorded: Mapping[str, Cost]) -> None:
        self._recorded = recorded

    @classmethod
    def read(cls) -> "Costs":
        return cls({name: Cost(float(wall), float(processor)) for name, wall, processor in rows(TABLE)})

    def of(self, task: Task) -> Cost:
        return self._recorded.get(task.name, GUESSES[task.kind])

    def slower(self, results: Iterable[Result]) -> list[str]:
        """Describes the tests that have slowed down much more than most, since a busy machine slows them all."""
        known = [it for it in measured(results) if it.task.name in self._recorded or it.task.kind == Kind.PLAIN]
        pairs = [(it.task.name, it.cost, self.of(it.task)) for it in known]
        lines = []
        for label, times in (
            ("wall", [(name, now.wall_seconds, then.wall_seconds) for name, now, then in pairs]),
            ("processor", [(name, now.processor_seconds, then.processor_seconds) for name, now, then in pairs]),
        ):
            ratios = [now / then for _, now, then in times if then > 1]
            usual = max(1.0, statistics.median(ratios)) if len(ratios) >= 10 else 1.0
            lines += [
                f"slower: {name} took {now:.0f} s of {label} time, and has {then:.0f} on record"
                for name, now, then in times
                if now > usual * then * SLOWER_FACTOR + SLOWER_SECONDS
            ]
        return lines

    def write_renewed(self, path: Path, results: Iterable[Result], existing: Iterable[str]) -> None:
        """Writes the table with this run's costs in place of the old, and without the tests that have gone."""
        table = {name: self._recorded[name] for name in existing if name in self._recorded}
        for result in measured(results):
            table[result.task.name] = result.cost
            if result.task.kind == Kind.PLAIN and result.cost.wall_seconds < 2:
                del table[result.task.name]
        lines = (f"{name}\t{it.wall_seconds:.1f}\t{it.processor_seconds:.1f}\n" for name, it in sorted(table.items()))
        path.write_text(HEADING + "".join(lines))


def measured(results: Iterable[Result]) -> list[Result]:
    """A failure's time, or a build's, says nothing of the next."""
    ran = [it for it in results if it.status is not None]
    return [it for it in ran if it.outcome != Outcome.FAILED and it.task.kind != Kind.BUILD]
