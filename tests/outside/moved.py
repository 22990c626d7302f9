"""Programs that must give the same output when their ranks move out and back ten times."""

import hashlib
import re
import shutil
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from launch import Failed, Job, Lab, Launcher
from suites import HERE, Suite, Test, require, scalapack_job

CYCLES = 10

# Puts a program's input in a folder, and gives its job.
Prepare = Callable[[Path], Job]
# What must not differ between two runs, from the standard output and the folder.
Result = Callable[[str, Path], dict[str, str]]


def compare(prepare: Prepare, result: Result, using: Launcher, folder: Path) -> str:
    if not isinstance(using, Lab):
        raise Failed("only a lab can move ranks")
    results = []
    for cycles in [0, CYCLES]:
        place = folder / f"{cycles}-cycles"
        place.mkdir()
        results.append(result(using.run_with_moves(prepare(place), place, cycles), place))
    still, moved = results
    if different := sorted(name for name in still | moved if still.get(name) != moved.get(name)):
        raise Failed(f"moves changed {', '.join(different)}")
    return f"({2 * CYCLES} moves, the same {len(still)} outputs)"


def oasis_job(root: Path, folder: Path) -> Job:
    tutorial = root / "oasis/source/examples/tutorial"
    shutil.copytree(tutorial / "data_oasis3", folder, dirs_exist_ok=True)
    libraries = root / "oasis/usr/lib/x86_64-linux-gnu"
    path = f"{libraries}:{libraries}/hdf5/serial:{root}/oasis/source/build/lib"
    return Job([(3, [str(tutorial / model)]) for model in ["model1", "model2"]], {"LD_LIBRARY_PATH": path})


def oasis_result(_: str, folder: Path) -> dict[str, str]:
    for log in ["model1.out_100", "model2.out_105"]:
        require("End of the program", (folder / log).read_text())
    files = [*folder.glob("*.nc"), *folder.glob("model?.out_*")]
    return {file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in files}


def lu_job(root: Path, folder: Path) -> Job:
    job = scalapack_job(root, "xdlu", folder)
    lines = (folder / "LU.dat").read_text().splitlines()
    # Larger matrices than the stock ones, so that moves fit in a run.
    lines[5:7] = ["60 80 100 120"] * 2
    lines[8] = "8 16 24"
    (folder / "LU.dat").write_text("\n".join(lines) + "\n")
    return job


def lu_result(output: str, _: Path) -> dict[str, str]:
    require(r"\b0 tests completed and failed", output)
    # Each case's line has two times and a rate before its verdict.
    return {"report": re.sub(r"( +\d+\.\d\d){3} PASSED", " PASSED", output)}


def python_job(root: Path, _: Path) -> Job:
    return Job([(6, [str(root / "mpi4py/environment/bin/python"), str(HERE / "eigenvalue.py")])])


def python_result(output: str, _: Path) -> dict[str, str]:
    require("eigenvalue: ok", output)
    return {"report": output}


def tests(root: Path) -> Iterator[Test]:
    for name, prepare, result in [
        ("oasis", oasis_job, oasis_result),
        ("scalapack", lu_job, lu_result),
        ("mpi4py", python_job, python_result),
    ]:
        yield Test(f"moves/{name}", partial(compare, partial(prepare, root), result))


MOVES = Suite(["oasis", "scalapack", "mpi4py"], tests)
