"""Which tasks a run takes."""

from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

from tasks import ROOT, Task, rows

GATE = ROOT / "tests/gate.txt"


class Selection:
    """Takes the tasks that any pattern matches. An ignored test needs its full name."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self._patterns = list(patterns)
        self.unmatched = set(self._patterns)

    @classmethod
    def gate(cls) -> "Selection":
        return cls(name for name, *_ in rows(GATE))

    def take(self, tasks: Sequence[Task]) -> list[Task]:
        """Gives the matching tasks, and those among `tasks` that they need."""
        names = set()
        for pattern in self._patterns:
            for task in tasks:
                if task.name == pattern or ("*" in pattern and not task.is_ignored and fnmatchcase(task.name, pattern)):
                    self.unmatched.discard(pattern)
                    names |= {task.name, *task.needs}
        return [task for task in tasks if task.name in names]
