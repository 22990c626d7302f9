"""Builds Causeway and runs the gate, the whole suite, or some tests. See tests/README.md."""

import argparse
import fcntl
import io
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import machine
import rust
import stages
from costs import Costs
from report import Report
from schedule import Scheduler
from selection import GATE, Selection
from tasks import TARGET, Cost, Kind, Outcome, Result, Task


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    which = parser.add_mutually_exclusive_group()
    which.add_argument("names", nargs="*", default=[], metavar="NAME", help="a test's full name, or a pattern with *")
    which.add_argument("--all", action="store_true", help="run the whole suite")
    parser.add_argument("--list", action="store_true", help="only build, and print the tests' names")
    parser.add_argument("-j", "--jobs", type=int, help="run so many at once, whatever they cost")
    options = parser.parse_args()
    if options.jobs is not None and options.jobs < 1:
        parser.error("--jobs must be at least 1")
    return options


def take_folder(kind: str) -> Path:
    """Empties the folder for runs of this kind, and holds it until this process ends."""
    folder = TARGET / "tests" / kind
    folder.parent.mkdir(parents=True, exist_ok=True)
    try:
        fcntl.flock(os.open(folder.with_suffix(".lock"), os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"scripts/test: another run is using {folder}; wait for it or stop it")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    return folder


def unmatched(patterns: set[str], source: str, folder: Path) -> Result:
    output = folder / "names.log"
    output.write_text("".join(f"no test matches {pattern}, {source}\n" for pattern in sorted(patterns)))
    return Result(Task("names", Kind.PLAIN, [], 0), 1, Cost(0, 0), output)


def print_names(selection: Selection, scratch: Path) -> int:
    with tempfile.TemporaryDirectory(dir=TARGET) as name:
        folder = Path(name)
        with (folder / "log").open("w") as log:
            if subprocess.run(rust.BUILD, stdout=log).returncode:
                return 1
        tasks = [*stages.all_tasks(folder, scratch, 1), *rust.tests(folder / "log", folder)]
    print(*sorted(task.name for task in selection.take(tasks)), sep="\n")
    for pattern in sorted(selection.unmatched):
        print(f"no test matches {pattern}", file=sys.stderr)
    return int(bool(selection.unmatched))


def run(options: argparse.Namespace, selection: Selection, scratch: Path) -> int:
    kind = "all" if options.all else "named" if options.names else "gate"
    folder, cores, costs = take_folder(kind), machine.cores(), Costs.read()
    copies = folder / "bin"
    existing = stages.all_tasks(copies / "causeway", scratch, cores)
    planned = selection.take(existing)
    if os.geteuid() != 0 and any(task.is_isolated for task in planned) and subprocess.run(["sudo", "-v"]).returncode:
        sys.exit("scripts/test: the bugs' scripts and the upgrades need root")
    # Only the build can tell whether a name is a Rust test's.
    planned += [task for task in existing if task.name == stages.BUILD and task not in planned]

    # The gate is short enough with more slack. Under a quota, neither priorities nor idle cores mean anything.
    is_dense = options.all and not options.jobs and cores == len(machine.processors())
    report = Report(TARGET / f"{kind}-tests.txt", cores)
    scheduler = Scheduler(folder, costs, cores, options.jobs, is_dense)
    scheduler.add(planned)
    report.planned = len(planned)
    with scheduler.results() as results:
        for result in results:
            report.add(result)
            if result.task.name == stages.BUILD:
                if result.outcome == Outcome.FAILED:
                    break
                built = list(rust.tests(result.output, copies))
                existing += built
                chosen = selection.take(built)
                scheduler.add(chosen)
                report.planned += len(chosen)
                if selection.unmatched:
                    report.add(unmatched(selection.unmatched, "as given" if options.names else f"in {GATE}", folder))
                    break
            if result.outcome == Outcome.PASSED:
                result.output.unlink()
            if result.task.kind == Kind.LAB:
                costs.write_renewed(folder / "costs.tsv", report.results, (task.name for task in existing))
    costs.write_renewed(folder / "costs.tsv", report.results, (task.name for task in existing))
    shutil.rmtree(copies, ignore_errors=True)
    is_complete = len(report.results) == report.planned
    report.finish("finished" if is_complete else "STOPPED", costs.slower(report.results))
    return int(bool(report.failures) or not is_complete)


def main() -> int:
    options = arguments()
    assert isinstance(sys.stdout, io.TextIOWrapper)
    sys.stdout.reconfigure(line_buffering=True)
    selection = Selection(["*"] if options.all else options.names) if options.all or options.names else Selection.gate()
    with tempfile.TemporaryDirectory(prefix="causeway-install.") as scratch:
        return print_names(selection, Path(scratch)) if options.list else run(options, selection, Path(scratch))


sys.exit(main())
