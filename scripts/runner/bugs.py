"""The scripts of tests/bugs, as tasks."""

from pathlib import Path

from tasks import ROOT, Kind, Task, rows

FOLDER = ROOT / "tests/bugs"
LIMIT_SECONDS = 420


def apart() -> dict[str, str]:
    """Gives the scripts in apart.tsv, each with what it needs."""
    return {name: needs for name, needs in rows(FOLDER / "apart.tsv")}


def open_bugs() -> set[str]:
    return {name for name, *_ in rows(FOLDER / "open.tsv")}


def scripts(causeway: Path, is_control: bool = False) -> list[Task]:
    expected_to_fail = set() if is_control else open_bugs()
    return [
        Task(
            f"bugs/{script.parent.relative_to(FOLDER)}",
            Kind.LAB,
            [script],
            LIMIT_SECONDS,
            environment={"CONTROL": str(int(is_control)), "CAUSEWAY": str(causeway)},
            is_isolated=True,
            is_open=script.parent.name in expected_to_fail,
        )
        for script in sorted(FOLDER.glob("*/*/*/run"))
    ]
